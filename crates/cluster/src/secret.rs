//! Message authentication codes, which prove knowledge of the peer secret.
//!
//! A node without a secret runs the same protocol with the empty key. There is therefore no
//! unauthenticated mode that a peer could negotiate.

use std::fmt;

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use shoal_core::{Error, ErrorKind, Result};

/// One captured datagram lets an eavesdropper test guesses offline.
const MIN_SECRET_BYTES: usize = 16;

/// An HMAC-SHA-256 value.
pub(crate) type Tag = [u8; 32];

/// The secret that all nodes of a cluster share. `Debug` does not print it.
#[derive(Clone)]
pub struct PeerSecret(Vec<u8>);

impl PeerSecret {
    /// Fails if `secret` has fewer than 16 bytes.
    pub fn new(secret: &str) -> Result<Self> {
        if secret.len() < MIN_SECRET_BYTES {
            let message = format!("the secret must have at least {MIN_SECRET_BYTES} bytes");
            return Err(Error::new(ErrorKind::InvalidParameter, message));
        }
        Ok(Self(secret.into()))
    }
}

impl fmt::Debug for PeerSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PeerSecret").finish_non_exhaustive()
    }
}

/// Part of every tag's input, so that a tag made for one purpose is invalid for the others.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Gossip,
    ConnectorProof,
    AcceptorProof,
}

/// Makes and verifies the tags of one cluster.
pub(crate) struct Authenticator(Hmac<Sha256>);

impl Authenticator {
    pub(crate) fn new(secret: Option<&PeerSecret>, cluster_id: u64) -> Self {
        let key = secret.map_or(&[][..], |secret| &secret.0);
        let mac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC accepts a key of any length");
        Self(mac.chain_update(cluster_id.to_be_bytes()))
    }

    pub(crate) fn compute_tag(&self, purpose: Purpose, message: &[u8]) -> Tag {
        self.create_mac(purpose, message).finalize().into_bytes().into()
    }

    /// Compares in constant time.
    pub(crate) fn is_tag_valid(&self, purpose: Purpose, message: &[u8], tag: &Tag) -> bool {
        self.create_mac(purpose, message).verify_slice(tag).is_ok()
    }

    fn create_mac(&self, purpose: Purpose, message: &[u8]) -> Hmac<Sha256> {
        self.0.clone().chain_update([purpose as u8]).chain_update(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tag_depends_on_secret_cluster_purpose_and_message() {
        let secret = PeerSecret::new("0123456789abcdef").unwrap();
        let authenticator = Authenticator::new(Some(&secret), 1);
        let tag = authenticator.compute_tag(Purpose::ConnectorProof, b"message");
        assert!(authenticator.is_tag_valid(Purpose::ConnectorProof, b"message", &tag));
        assert!(!authenticator.is_tag_valid(Purpose::ConnectorProof, b"massage", &tag));
        assert!(!authenticator.is_tag_valid(Purpose::AcceptorProof, b"message", &tag));
        for other in [Authenticator::new(Some(&secret), 2), Authenticator::new(None, 1)] {
            assert!(!other.is_tag_valid(Purpose::ConnectorProof, b"message", &tag));
        }
        assert_eq!(format!("{secret:?}"), "PeerSecret { .. }");
    }
}

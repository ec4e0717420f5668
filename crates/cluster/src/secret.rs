//! The peer secret, and the keys that are derived from it.

use std::fmt;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use shoal_core::{Error, ErrorKind, Result};

/// A certificate or one captured datagram lets an outsider test guesses offline.
const MIN_SECRET_BYTES: usize = 16;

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

    /// Returns 32 bytes. Keys for different purposes are independent.
    pub fn derive_key(&self, purpose: &str) -> hmac::Tag {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), purpose.as_bytes())
    }
}

impl fmt::Debug for PeerSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PeerSecret").finish_non_exhaustive()
    }
}

/// Encrypts and authenticates the gossip of one cluster.
///
/// All nodes share the key and so cannot count nonces. GCM-SIV stays safe if a random one repeats.
pub(crate) struct DatagramCipher(LessSafeKey);

impl DatagramCipher {
    /// Without a secret, the key is public and only tells clusters apart.
    pub(crate) fn new(secret: Option<&PeerSecret>, cluster_id: u64) -> Self {
        let purpose = format!("shoal gossip {cluster_id}");
        let key = secret.unwrap_or(&PeerSecret(Vec::new())).derive_key(&purpose);
        let key = UnboundKey::new(&AES_256_GCM_SIV, key.as_ref()).expect("the key has 32 bytes");
        Self(LessSafeKey::new(key))
    }

    /// Returns a nonce, the ciphertext and a tag: 28 bytes more than `packet`.
    pub(crate) fn seal_packet(&self, packet: &[u8]) -> Vec<u8> {
        let (nonce, mut sealed): ([u8; NONCE_LEN], _) = (rand::random(), packet.to_vec());
        self.0
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::empty(),
                &mut sealed,
            )
            .expect("a packet is far shorter than the cipher's limit");
        [&nonce[..], &sealed].concat()
    }

    /// Returns `None` unless a node of this cluster sealed `datagram`.
    pub(crate) fn open_datagram(&self, datagram: &[u8]) -> Option<Vec<u8>> {
        let (nonce, sealed) = datagram.split_first_chunk()?;
        let (nonce, mut packet) = (Nonce::assume_unique_for_key(*nonce), sealed.to_vec());
        let length = self.0.open_in_place(nonce, Aad::empty(), &mut packet).ok()?.len();
        packet.truncate(length);
        Some(packet)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagram_opens_only_unchanged_and_with_the_same_secret_and_cluster() {
        let secret = PeerSecret::new("0123456789abcdef").unwrap();
        let cipher = DatagramCipher::new(Some(&secret), 1);
        let datagram = cipher.seal_packet(b"packet");
        assert!(!datagram.windows(6).any(|window| window == b"packet"));
        assert_eq!(cipher.open_datagram(&datagram).unwrap(), b"packet");
        for index in 0..datagram.len() {
            let mut changed = datagram.clone();
            changed[index] ^= 1;
            assert!(cipher.open_datagram(&changed).is_none());
            assert!(cipher.open_datagram(&datagram[..index]).is_none());
        }
        for other in [DatagramCipher::new(Some(&secret), 2), DatagramCipher::new(None, 1)] {
            assert!(other.open_datagram(&datagram).is_none());
        }
        assert_eq!(format!("{secret:?}"), "PeerSecret { .. }");
    }
}

//! Mutual TLS 1.3 between nodes, with no certificates to manage.
//!
//! Every node derives the same Ed25519 key from the peer secret, signs a certificate with it, and
//! trusts only that certificate's key. Completing a handshake therefore proves the secret in both
//! directions. Session keys are ephemeral, so a leaked secret does not decrypt recorded connections.

use std::io;
use std::sync::Arc;

use aws_lc_rs::signature::Ed25519KeyPair;
use rcgen::{CertificateParams, KeyPair};
use tokio::net::TcpStream;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::{PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::PeerSecret;

/// The name in every node's certificate. It is never resolved.
const PEER_NAME: &str = "peer.shoal.invalid";

pub(crate) struct PeerTls {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl PeerTls {
    pub(crate) fn new(secret: &PeerSecret) -> Result<Self, Box<dyn std::error::Error>> {
        let seed = secret.derive_key("shoal peer certificate");
        let document = Ed25519KeyPair::from_seed_unchecked(seed.as_ref())?.to_pkcs8v1()?;
        let key = PrivateKeyDer::Pkcs8(document.as_ref().to_vec().into());
        // It is valid from 1975 to 4096, so no clock can cut a node off.
        let parameters = CertificateParams::new([PEER_NAME.to_owned()])?;
        let certificate = parameters.self_signed(&KeyPair::try_from(&key)?)?.der().clone();
        let mut roots = RootCertStore::empty();
        roots.add(certificate.clone())?;
        let (roots, provider) = (Arc::new(roots), Arc::new(default_provider()));

        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(vec![certificate.clone()], key.clone_key())?;
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate], key)?;
        // Sessions are cached by name, which all peers share, so a ticket would reach the wrong one.
        (server.send_tls13_tickets, client.resumption) = (0, Resumption::disabled());
        Ok(Self { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }

    pub(crate) async fn connect(&self, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        let name = ServerName::try_from(PEER_NAME).expect("PEER_NAME is a DNS name");
        self.connector.connect(name, stream).await.map(Into::into).map_err(explain_failure)
    }

    pub(crate) async fn accept(&self, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        self.acceptor.accept(stream).await.map(Into::into).map_err(explain_failure)
    }
}

fn explain_failure(error: io::Error) -> io::Error {
    let message = format!("TLS handshake failed ({error}); both nodes need the same peer secret");
    io::Error::new(error.kind(), message)
}

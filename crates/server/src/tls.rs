//! TLS on the client ports.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use pgwire::api::auth::sasl::scram::ScramServerAuth;
use shoal_core::{Error, ErrorKind, Result};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{self, ServerConfig};
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

/// The first byte of a TLS connection. No HTTP request starts with it.
const HANDSHAKE_RECORD_TYPE: u8 = 0x16;

/// The object identifier 1.3.101.112 in DER. Channel binding is undefined for this algorithm, and
/// libpq fails if it is offered.
const ED25519_IDENTIFIER: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(60);

/// A connection that is encrypted (`Right`) or not.
pub(crate) type ClientStream = Either<TcpStream, TlsStream<TcpStream>>;

/// A certificate and its key.
pub struct Tls {
    pub(crate) postgres: TlsAcceptor,
    pub(crate) flight: TlsAcceptor,
    pub(crate) http: TlsAcceptor,
    /// Binds SCRAM exchanges to the certificate, if its signature algorithm defines a hash.
    pub(crate) bound_scram: Option<Arc<ScramServerAuth>>,
}

impl Tls {
    /// Parses a certificate chain, which starts with the node's own, and its key, both in PEM.
    /// Errors name the argument and never quote it.
    pub fn parse(certificate: &[u8], private_key: &[u8]) -> Result<Self> {
        let reject = |message: &str| Error::new(ErrorKind::InvalidParameter, message);
        let chain = CertificateDer::pem_slice_iter(certificate).collect::<Result<Vec<_>, _>>();
        let chain = (chain.ok().filter(|chain| !chain.is_empty()))
            .ok_or_else(|| reject("certificate has no valid PEM certificate"))?;
        let mut scram = ScramServerAuth::new();
        let can_bind = !chain[0].array_windows().any(|bytes| *bytes == ED25519_IDENTIFIER)
            && scram.configure_certificate(certificate).is_ok();
        let key = PrivateKeyDer::from_pem_slice(private_key)
            .map_err(|_| reject("private_key has no unencrypted PEM private key"))?;
        let config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|error| match error {
                rustls::Error::InconsistentKeys(_) => {
                    reject("private_key is not the key of the first certificate in certificate")
                }
                error => reject(&format!("certificate or private_key is unusable: {error}")),
            })?;
        let create_acceptor = |protocol: &str| {
            let mut config = config.clone();
            config.alpn_protocols = vec![protocol.into()];
            TlsAcceptor::from(Arc::new(config))
        };
        Ok(Self {
            postgres: create_acceptor("postgresql"),
            flight: create_acceptor("h2"),
            http: create_acceptor("http/1.1"),
            bound_scram: can_bind.then(|| Arc::new(scram)),
        })
    }
}

impl fmt::Debug for Tls {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Tls").finish_non_exhaustive()
    }
}

/// Completes the handshake if there is an `acceptor` and the client starts one. The returned error
/// is for a client that should have and did not, to be sent in its own protocol.
pub(crate) async fn accept_stream(
    stream: TcpStream,
    acceptor: Option<&TlsAcceptor>,
) -> io::Result<(ClientStream, Result<()>)> {
    stream.set_nodelay(true)?;
    let Some(acceptor) = acceptor else { return Ok((Either::Left(stream), Ok(()))) };
    let negotiate = async {
        let mut first_byte = [0];
        stream.peek(&mut first_byte).await?;
        Ok(match first_byte {
            [HANDSHAKE_RECORD_TYPE] => (Either::Right(acceptor.accept(stream).await?), Ok(())),
            _ => (Either::Left(stream), Err(report_missing_tls())),
        })
    };
    timeout(HANDSHAKE_TIMEOUT, negotiate).await?
}

pub(crate) fn report_missing_tls() -> Error {
    Error::new(ErrorKind::PermissionDenied, "this node requires TLS")
}

//! TLS for the load driver's connections to nodes.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

/// Creates a client configuration that trusts only the certificates in `ca_certificate`. Like
/// libpq, it resumes no sessions, so each connection costs a full handshake.
pub(crate) fn create_tls_config(ca_certificate: Option<&Path>) -> Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    if let Some(path) = ca_certificate {
        let certificates =
            CertificateDer::pem_file_iter(path).context("cannot read --ca-certificate")?;
        roots.add_parsable_certificates(certificates.flatten());
        ensure!(!roots.is_empty(), "--ca-certificate {} has no certificate", path.display());
    }
    let mut config = ClientConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    Ok(config)
}

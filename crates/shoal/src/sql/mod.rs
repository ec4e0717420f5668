//! `shoal sql`: a client of the HTTP API that survives the failure of its node.

mod client;
mod input;
mod output;
mod progress;
mod shell;

use std::io::IsTerminal;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use reqwest::{Certificate, Url};
use shoal_storage::strip_byte_order_mark;
use tokio::runtime::Builder;

use self::client::{Client, Credentials};
use self::output::Format;
use self::shell::Shell;

/// Not a flag, because other users of the machine can read a process's arguments.
const PASSWORD_VARIABLE: &str = "SHOAL_PASSWORD";
const TOKEN_VARIABLE: &str = "SHOAL_TOKEN";

#[derive(clap::Args)]
pub(crate) struct SqlArguments {
    /// The HTTP addresses of one or more nodes of the same cluster, separated by commas
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    #[arg(default_value = "http://127.0.0.1:8080")]
    url: Vec<Url>,
    /// Run these statements and exit [default: read them from standard input]
    #[arg(short, long, value_name = "SQL", allow_hyphen_values = true)]
    command: Option<String>,
    /// How to print results
    #[arg(long, value_enum, default_value_t = Format::Table)]
    format: Format,
    /// The user. The password is read from SHOAL_PASSWORD. A token in SHOAL_TOKEN replaces both
    #[arg(long, value_name = "NAME", default_value = "analyst")]
    user: String,
    /// Trust these certificates for https:// [default: the system's]
    #[arg(long, value_name = "FILE")]
    ca_certificate: Option<PathBuf>,
}

pub(crate) fn run_sql(arguments: SqlArguments) -> Result<()> {
    arguments.url.iter().try_for_each(check_url)?;
    ensure!(!arguments.user.contains(':'), "--user must not contain a colon");
    let credentials = match std::env::var(TOKEN_VARIABLE) {
        Ok(token) => Credentials::Token(token),
        Err(_) => Credentials::Basic {
            user: arguments.user,
            password: std::env::var(PASSWORD_VARIABLE).ok(),
        },
    };
    let roots = arguments.ca_certificate.as_deref().map(read_certificates).transpose()?;
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        let mut shell =
            Shell::new(Client::new(arguments.url, credentials, roots)?, arguments.format)?;
        match arguments.command {
            Some(sql) => shell.run_statements(&sql).await,
            None if std::io::stdin().is_terminal() => input::run_terminal(&mut shell).await,
            None => input::run_script(&mut shell).await,
        }
    });
    // After Ctrl-C, a thread may still be blocked on standard input or output.
    runtime.shutdown_background();
    result
}

fn read_certificates(path: &Path) -> Result<Vec<Certificate>> {
    let pem = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let certificates =
        Certificate::from_pem_bundle(strip_byte_order_mark(&pem)).unwrap_or_default();
    ensure!(!certificates.is_empty(), "--ca-certificate {} has no certificate", path.display());
    Ok(certificates)
}

/// The error does not quote `url`, which may hold a password.
fn check_url(url: &Url) -> Result<()> {
    ensure!(matches!(url.scheme(), "http" | "https"), "--url must start with http:// or https://");
    ensure!(
        url.username().is_empty() && url.password().is_none(),
        "--url must not hold credentials: use --user and {PASSWORD_VARIABLE}"
    );
    Ok(())
}

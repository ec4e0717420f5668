//! From a new socket to an authenticated session.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use futures::StreamExt;
use pgwire::api::auth::protocol_negotiation;
use pgwire::messages::PgWireFrontendMessage;
use pgwire::messages::startup::Authentication;
use pgwire::tokio::server::{MaybeTls, negotiate_tls};
use shoal_core::{Error, ErrorKind, Result};
use shoal_pgcatalog::Backends;
use shoal_sql::Session;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::oauth::authenticate_bearer;
use super::scram::{authenticate_client, read_response};
use super::user_watcher::UserWatcher;
use super::wire::{Failure, Wire, create_protocol_error};
use crate::authorization::authenticate_password;
use crate::listener::Admission;
use crate::login_throttle::LoginThrottle;
use crate::oidc::{MAX_TOKEN_BYTES, OAUTH_USER};
use crate::reload_gate::load_current_users;
use crate::tls::report_missing_tls;
use crate::{ServerOptions, Tls, Users, logins};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);

/// The start-up option that names the user to [impersonate](Users::select_user).
const ROLE_OPTION: &str = "role";

pub(super) struct Login {
    pub(super) session: Session,
    pub(super) users: UserWatcher,
}

/// Returns `None` if the connection was refused or carried a `CancelRequest`, which is served
/// even when the listener is full, and without TLS because older drivers send it so.
pub(super) async fn start_session(
    stream: TcpStream,
    admission: Admission,
    backends: &Backends,
    options: &ServerOptions,
) -> io::Result<Option<(Wire, Login)>> {
    let negotiate = async {
        let tls = options.get_tls();
        let acceptor = tls.as_ref().map(|tls| tls.postgres.clone());
        let Some(mut socket) = negotiate_tls::<()>(stream, acceptor).await? else {
            return Ok(None);
        };
        let is_tls_missing = tls.is_some() && !matches!(socket.get_ref(), MaybeTls::Tls(_));
        let parameters = match socket.next().await {
            Some(Ok(PgWireFrontendMessage::Startup(startup))) => {
                protocol_negotiation(&mut socket, &startup).await?;
                let check = if is_tls_missing {
                    Err(report_missing_tls())
                } else {
                    admission.check_capacity()
                };
                check.map(|()| startup.parameters)
            }
            Some(Ok(PgWireFrontendMessage::CancelRequest(request))) => {
                if let Some(secret) = request.secret_key.as_i32() {
                    backends.cancel_by_key(request.pid, secret).await;
                }
                // libpq reports a failure if TLS ends without `close_notify`.
                return socket.get_mut().shutdown().await.map(|()| None);
            }
            Some(_) => Err(create_protocol_error("invalid start-up message")),
            None => return Ok(None),
        };
        let parts = socket.into_parts();
        let mut wire = Wire::new(parts.io, parts.read_buf, parts.write_buf);
        let session =
            async { log_in(&mut wire, &parameters?, &admission, tls.as_deref(), options).await }
                .await;
        match session {
            Ok(login) => Ok(Some((wire, login))),
            Err(Failure::Statement(error)) => wire.close_with_error(&error).await.map(|()| None),
            Err(Failure::Connection(error)) => Err(error),
        }
    };
    timeout(STARTUP_TIMEOUT, negotiate).await?
}

async fn log_in(
    wire: &mut Wire,
    parameters: &BTreeMap<String, String>,
    admission: &Admission,
    tls: Option<&Tls>,
    server_options: &ServerOptions,
) -> Result<Login, Failure> {
    let get_name = |key| parameters.get(key).filter(|name| !name.is_empty());
    let user = get_name("user")
        .ok_or_else(|| create_protocol_error("the start-up message has no user"))?;
    let users = load_current_users(&server_options.users).await;
    let database = get_name("database").unwrap_or(user);
    let login = authenticate_user(wire, tls, &users, user, &admission.throttle).await?;
    let mut settings = parse_options(parameters.get("options").map_or("", String::as_str))?;
    settings.extend(parameters.clone().into_iter().filter(|(name, _)| {
        !matches!(name.as_str(), "user" | "database" | "options") && !name.starts_with("_pq_.")
    }));
    let roles = settings.extract_if(.., |(name, _)| name.eq_ignore_ascii_case(ROLE_OPTION));
    let role = roles.last().map(|(_, role)| role);
    let login = users.select_user(login, role).await?;
    admission.check_user(&login.user)?;
    let mut session = users.create_session(&login.user, database);
    for (name, value) in &settings {
        session.set_default(name, value)?;
    }
    Ok(Login { session, users: UserWatcher::new(&server_options.users, users, login) })
}

/// The server chooses the method before the client has said more than its `name`.
async fn authenticate_user(
    wire: &mut Wire,
    tls: Option<&Tls>,
    users: &Users,
    name: &str,
    throttle: &LoginThrottle,
) -> Result<logins::Login, Failure> {
    if let Some(provider) = users.get_provider().filter(|_| name == OAUTH_USER) {
        return authenticate_bearer(wire, provider).await;
    }
    if users.needs_plaintext_password(name) {
        wire.write_message(Authentication::CleartextPassword)?;
        let response = read_response(wire, MAX_TOKEN_BYTES).await?.into_password();
        let password = response.map(|it| it.password).unwrap_or_default();
        return Ok(authenticate_password(users, name, &password, throttle).await?);
    }
    if !users.is_empty() {
        authenticate_client(wire, tls, name, users.get_password_hash(name), throttle).await?;
    }
    Ok(users.create_password_login(name))
}

/// Parses `-c name=value`, `-cname=value` and `--name=value`.
fn parse_options(options: &str) -> Result<Vec<(String, String)>> {
    let (mut words, mut settings) = (split_words(options).into_iter(), Vec::new());
    while let Some(word) = words.next() {
        let assignment = match word.strip_prefix("-c").or_else(|| word.strip_prefix("--")) {
            Some("") => words.next(),
            suffix => suffix.map(str::to_owned),
        };
        let Some((name, value)) = assignment.as_ref().and_then(|text| text.split_once('=')) else {
            let message = format!("start-up option {word:?} is not of the form -c name=value");
            return Err(Error::new(ErrorKind::InvalidParameter, message));
        };
        settings.push((name.replace('-', "_"), value.to_owned()));
    }
    Ok(settings)
}

/// Splits at whitespace that no backslash precedes.
fn split_words(text: &str) -> Vec<String> {
    let (mut words, mut word) = (Vec::new(), String::new());
    let mut characters = text.chars();
    while let Some(character) = characters.next() {
        match character {
            '\\' => word.extend(characters.next()),
            _ if character.is_whitespace() => words.push(std::mem::take(&mut word)),
            _ => word.push(character),
        }
    }
    words.push(word);
    words.retain(|word| !word.is_empty());
    words
}

//! The PostgreSQL protocol.
//!
//! pgwire negotiates the connection and encodes the messages. The loop that handles them is our
//! own, so that rows are encoded straight into the socket's buffer and a query's ID reaches the
//! client while the query runs.

mod batches;
mod closing;
mod connection;
mod copy;
mod cursors;
mod descriptions;
mod extended;
mod list_builder;
mod oauth;
mod parameters;
mod portals;
mod prepared_commands;
mod rows;
mod scram;
mod startup;
mod statements;
mod stored_statement;
mod temporary_names;
mod transaction;
mod upload;
mod user_watcher;
mod wire;
mod writes;

use std::io;
use std::sync::Arc;

use tokio::net::{TcpListener, TcpStream};

use self::closing::SessionCloser;
use self::connection::Connection;
use crate::drain::CloseSignal;
use crate::listener::{Admission, accept_connections};
use crate::{QueryService, ServerOptions};

/// Serves PostgreSQL clients. Dropping the future closes the listener and every connection.
pub async fn serve_postgres(
    listener: TcpListener,
    service: Arc<dyn QueryService>,
    options: ServerOptions,
) -> io::Result<()> {
    accept_connections(listener, &options, |stream, admission, close| {
        serve_connection(stream, admission, close, service.clone(), options.clone())
    })
    .await
}

async fn serve_connection(
    stream: TcpStream,
    admission: Admission,
    close: CloseSignal,
    service: Arc<dyn QueryService>,
    options: ServerOptions,
) -> io::Result<()> {
    match startup::start_session(stream, admission, service.get_backends(), &options).await? {
        Some((wire, startup::Login { session, users })) => {
            let cancel = service.get_backends().clone().register_connection(session.get_user());
            Connection::new(wire, session, users, service, cancel)
                .run(SessionCloser::new(close))
                .await
        }
        None => Ok(()),
    }
}

//! Drives the protocols with real clients, against an in-process query service.

mod authentication;
mod flight;
mod formats;
mod http;
mod messages;
mod postgres;
mod service;

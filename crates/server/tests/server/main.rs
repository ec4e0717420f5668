//! Drives both protocols with real clients, against an in-process query service.

mod formats;
mod http;
mod messages;
mod postgres;
mod service;

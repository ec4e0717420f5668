//! A client's query from its submission to its result.

pub(crate) mod acceptance;
mod early_start;
pub(crate) mod owners;
pub(crate) mod pages;
pub(crate) mod profiles;
pub(crate) mod rejections;
pub(crate) mod results;
pub(crate) mod service;
mod temporary_objects;
pub(crate) mod write_outcomes;

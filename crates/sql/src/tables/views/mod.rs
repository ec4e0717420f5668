//! Views: stored queries, which are planned in place of their names.

pub(crate) mod binding;
pub(crate) mod creation;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use shoal_core::{Error, ErrorKind, Result};

use self::creation::CreationBinding;
use crate::TableName;
use crate::dialects::Dialect;
use crate::parse::{ViewQuery, parse_view_query};
use crate::tables::TableSources;

/// The most views in one query. A view counts at each reference, also within other views.
const MAX_VIEW_COUNT: usize = 256;
const MAX_VIEW_DEPTH: usize = 32;

/// The definition of a view.
#[derive(Clone, Debug)]
pub struct View {
    /// Identifies this version of this view, and so its stored binding.
    pub version_hash: u128,
    /// The names and types of its columns.
    pub schema: SchemaRef,
    /// Whether `schema` stands for the query's own types, of which it can only approximate some, such as
    /// JSON by text. Otherwise the writer has converted the columns to `schema`.
    pub has_query_types: bool,
    /// What its names meant at its creation, if Shoal has recorded that.
    pub creation_binding: Option<Arc<CreationBinding>>,
    /// The Unix time at which this version was created, if it is known.
    pub created_at_ms: Option<i64>,
    /// The schema of each retained version, by its `created_at_ms`.
    pub schema_log: BTreeMap<i64, SchemaRef>,
    /// Its query, in one or more dialects.
    pub texts: Vec<ViewText>,
    /// The query's own name for each column of `schema`, if the writer recorded them.
    pub query_column_names: Option<Vec<String>>,
    /// The writer's name for the catalog.
    pub default_catalog: Option<String>,
    /// The namespace of unqualified names. `None` selects the view's own.
    pub default_namespace: Option<String>,
}

/// The query of a [`View`] in one dialect.
#[derive(Clone, Debug)]
pub struct ViewText {
    /// An engine's name, such as `trino`, in any case.
    pub dialect: String,
    /// One `SELECT` statement.
    pub sql: String,
}

impl ViewText {
    fn is_native(&self) -> bool {
        Dialect::find_by_name(&self.dialect) == Some(Dialect::Postgres)
    }

    fn parse_query(&self) -> Result<ViewQuery> {
        let dialect = Dialect::find_by_name(&self.dialect).ok_or_else(|| {
            let message = format!("the dialect {:?} is not supported", self.dialect);
            Error::new(ErrorKind::Unsupported, message)
        })?;
        parse_view_query(&self.sql, dialect).map_err(|error| match error.kind {
            ErrorKind::Syntax if !self.is_native() => {
                dialect.create_refusal(format!("its syntax ({error})"))
            }
            _ => error,
        })
    }
}

impl View {
    /// Returns the texts in the order in which they are tried.
    pub fn list_preferred_texts(&self) -> impl Iterator<Item = &ViewText> {
        let texts = self.texts.iter();
        texts.clone().filter(|text| text.is_native()).chain(texts.filter(|text| !text.is_native()))
    }

    /// Returns the name that each column of `schema` has in the query.
    pub(crate) fn list_query_column_names(&self) -> Vec<&str> {
        let bound_names = self.creation_binding.as_ref().map(|it| &it.query_column_names);
        let mut recorded_names =
            bound_names.or(self.query_column_names.as_ref()).into_iter().flatten();
        self.schema
            .fields()
            .iter()
            .map(|field| recorded_names.next().unwrap_or(field.name()).as_str())
            .collect()
    }

    /// Parses the first text that can be, or returns the error of the first.
    pub(crate) fn parse_query(&self) -> Result<ViewQuery> {
        let mut outcomes = self.list_preferred_texts().map(ViewText::parse_query);
        let first = outcomes.next();
        let first =
            first.ok_or_else(|| Error::new(ErrorKind::Unsupported, "it has no SQL text"))?;
        first.or_else(|error| outcomes.find(Result::is_ok).unwrap_or(Err(error)))
    }
}

/// A view whose tables are pinned.
pub(crate) struct PinnedView {
    pub(crate) name: TableName,
    pub(crate) definition: Arc<View>,
    pub(crate) body: ViewQuery,
    pub(crate) sources: TableSources,
}

/// `depth` is the number of views that enclose the `view_count`th view of a query.
pub(crate) fn check_view_limits(view_count: usize, depth: usize) -> Result<()> {
    let message = if depth >= MAX_VIEW_DEPTH {
        format!("views are recursive, or nested more than {MAX_VIEW_DEPTH} deep")
    } else if view_count > MAX_VIEW_COUNT {
        format!("the query expands to more than {MAX_VIEW_COUNT} views")
    } else {
        return Ok(());
    };
    Err(Error::new(ErrorKind::LimitExceeded, message))
}

/// Names the view in which `error` occurred, unless it concerns the whole query.
pub(crate) fn attach_view_name(name: &TableName, error: Error) -> Error {
    match error.kind {
        ErrorKind::LimitExceeded | ErrorKind::Cancelled => error,
        kind => Error::new(kind, format!("view \"{name}\": {error}")),
    }
}

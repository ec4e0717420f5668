//! Prints a complete result.

use std::fs::File;
use std::io::{BufReader, Write};

use anyhow::{Context, Result};
use comfy_table::presets::ASCII_FULL_CONDENSED;
use comfy_table::{CellAlignment, Table};
use serde::Deserialize;
use serde_json::value::RawValue;

/// The prefixes of the names of the types that are aligned to the right.
const NUMERIC_TYPES: [&str; 6] = ["smallint", "integer", "bigint", "real", "double", "numeric"];

#[derive(Clone, Copy, clap::ValueEnum)]
pub(super) enum Format {
    Table,
    Csv,
    Json,
}

/// Values stay as JSON text, which keeps every digit of a number.
#[derive(Deserialize)]
struct ResultDocument {
    columns: Vec<Column>,
    rows: Vec<Vec<Box<RawValue>>>,
}

#[derive(Deserialize)]
struct Column {
    name: String,
    #[serde(rename = "type")]
    type_name: String,
}

impl Format {
    /// Returns the media type of the body that [`Self::write_result`] expects.
    pub(super) fn get_media_type(self) -> &'static str {
        match self {
            Self::Csv => "text/csv",
            Self::Table | Self::Json => "application/json",
        }
    }

    pub(super) fn write_result(self, mut body: File, output: &mut impl Write) -> Result<()> {
        match self {
            Self::Table => {
                let document = serde_json::from_reader(BufReader::new(body));
                write_table(&document.context("the result is not valid JSON")?, output)?;
            }
            Self::Csv => drop(std::io::copy(&mut body, output)?),
            Self::Json => {
                std::io::copy(&mut body, output)?;
                writeln!(output)?;
            }
        }
        Ok(output.flush()?)
    }
}

fn write_table(result: &ResultDocument, output: &mut impl Write) -> std::io::Result<()> {
    let mut table = Table::new();
    table.load_style(ASCII_FULL_CONDENSED);
    table.set_header(result.columns.iter().map(|column| escape_control_characters(&column.name)));
    table.add_rows(result.rows.iter().map(|row| row.iter().map(|value| format_value(value))));
    for (table_column, column) in table.column_iter_mut().zip(&result.columns) {
        if NUMERIC_TYPES.iter().any(|name| column.type_name.starts_with(name)) {
            table_column.set_cell_alignment(CellAlignment::Right);
        }
    }
    let row_count = result.rows.len();
    writeln!(output, "{table}\n({row_count} {})", if row_count == 1 { "row" } else { "rows" })
}

fn format_value(value: &RawValue) -> String {
    match serde_json::from_str::<Option<String>>(value.get()) {
        Ok(Some(text)) => escape_control_characters(&text),
        Ok(None) => "NULL".to_owned(),
        Err(_) => escape_control_characters(value.get()),
    }
}

/// Keeps the data from sending escape sequences to the terminal. A newline continues the cell.
pub(super) fn escape_control_characters(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() && character != '\n' {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

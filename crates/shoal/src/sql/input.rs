//! Reads statements from a terminal or a script.

use std::path::Path;

use anyhow::Result;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, Tokenizer};
use rustyline::DefaultEditor;
use rustyline::error::ReadlineError;
use shoal_core::Error;
use tokio::io::{AsyncBufReadExt, BufReader};

use super::progress::print_notice;
use super::shell::Shell;

/// In the home directory.
const HISTORY_FILE_NAME: &str = ".shoal_history";
const BYTE_ORDER_MARK: char = '\u{feff}';
const QUIT_COMMANDS: [&str; 3] = ["\\q", "quit", "exit"];

/// Runs the statements on standard input as they arrive, and stops at the first error. The last
/// one needs no semicolon.
pub(super) async fn run_script(shell: &mut Shell) -> Result<()> {
    let mut input = BufReader::new(tokio::io::stdin());
    let (mut sql, mut finished_line_count) = (String::new(), 0);
    loop {
        let line_start = sql.len();
        let is_at_end = shell.run_until_interrupt(input.read_line(&mut sql)).await?? == 0;
        if is_at_end || sql[line_start..].contains(';') && is_complete(&sql) {
            let text = sql.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&sql);
            let statements =
                shoal_sql::parse(text).map_err(|it| shift_line(it, finished_line_count));
            shell.run_parsed_statements(statements?).await?;
            finished_line_count += std::mem::take(&mut sql).lines().count();
        }
        if is_at_end {
            return Ok(());
        }
    }
}

/// Adds `line_count` to the line number at the end of a syntax error.
fn shift_line(mut error: Error, line_count: usize) -> Error {
    if let Some((start, location)) = error.message.rsplit_once("Line: ")
        && let Some((line, column)) = location.split_once(',')
        && let Ok(line) = line.parse::<usize>()
    {
        error.message = format!("{start}Line: {},{column}", line + line_count);
    }
    error
}

/// Runs the interactive shell, which reports an error and continues.
pub(super) async fn run_terminal(shell: &mut Shell) -> Result<()> {
    let mut editor = DefaultEditor::new()?;
    let history_path = std::env::home_dir().map(|home| home.join(HISTORY_FILE_NAME));
    if let Some(path) = history_path.as_ref().filter(|path| path.exists()) {
        report_history_error(path, editor.load_history(path));
    }
    print_notice("End a statement with a semicolon. Ctrl-C cancels it, and Ctrl-D exits.");
    while let Some(sql) = read_statements(&mut editor)? {
        editor.add_history_entry(sql.trim_end())?;
        if let Some(path) = &history_path {
            report_history_error(path, editor.append_history(path));
        }
        if let Err(error) = shell.run_statements(&sql).await {
            print_notice(format_args!("Error: {error:#}"));
        }
    }
    Ok(())
}

/// Returns `None` when the user exits.
fn read_statements(editor: &mut DefaultEditor) -> Result<Option<String>> {
    let mut sql = String::new();
    while !is_complete(&sql) {
        match editor.readline(if sql.is_empty() { "shoal> " } else { "    -> " }) {
            Ok(line) if sql.is_empty() && line.trim().is_empty() => {}
            Ok(line) if sql.is_empty() && is_quit_command(&line) => return Ok(None),
            Ok(line) => sql.extend([&line, "\n"]),
            Err(ReadlineError::Interrupted) => sql.clear(),
            Err(ReadlineError::Eof) => return Ok(None),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(Some(sql))
}

fn is_quit_command(line: &str) -> bool {
    QUIT_COMMANDS.contains(&line.trim().trim_end_matches(';'))
}

/// Returns whether `sql` ends with a semicolon that is outside any string or comment.
fn is_complete(sql: &str) -> bool {
    Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize().is_ok_and(|tokens| {
        tokens.iter().rfind(|token| !matches!(token, Token::Whitespace(_)))
            == Some(&Token::SemiColon)
    })
}

/// Returns the query of an `EXPLAIN` statement, as it was written.
pub(super) fn strip_explain(sql: &str) -> Option<&str> {
    use Keyword::{SELECT, TABLE, VALUES, WITH};
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location().ok()?;
    tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
    let keyword_index = tokens.iter().position(|it| {
        matches!(&it.token, Token::Word(word) if [SELECT, TABLE, VALUES, WITH].contains(&word.keyword))
    })?;
    let last_prefix_token = tokens[..keyword_index].iter().rfind(|it| it.token != Token::LParen)?;
    let Location { line, column } = last_prefix_token.span.end;
    let rest = sql.splitn(line as usize, '\n').last()?;
    Some(rest[rest.char_indices().nth(column as usize - 1)?.0..].trim_start())
}

/// The shell stays usable without its history file.
fn report_history_error(path: &Path, result: rustyline::Result<()>) {
    if let Err(error) = result {
        print_notice(format_args!("cannot use the history file {}: {error}", path.display()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn explain_is_stripped_with_its_options_and_comments() {
        for (prefix, query) in [
            ("EXPLAIN ", "SELECT 'it''s'"),
            ("explain (analyze, verbose)", "((VALUES (1)) UNION SELECT 2)"),
            ("EXPLAIN -- select é\r\n /* é */ ANALYZE\n", "WITH a AS (SELECT 1)\nSELECT 2"),
        ] {
            assert_eq!(strip_explain(&format!("{prefix}{query}")), Some(query));
        }
    }
}

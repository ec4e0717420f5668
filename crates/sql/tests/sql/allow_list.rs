//! Every function that SQL may call is tested against its reference, and is in the manual.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use shoal_sql::Reference;

const TEST_DIRECTORIES: [(Reference, &str); 3] = [
    (Reference::PostgreSql, "tests/sql"),
    (Reference::Trino, "tests/sql/trino"),
    (Reference::Manual, "tests/sql/extensions"),
];
/// The functions that are called without parentheses.
const BARE_FUNCTIONS: &str = "current_catalog current_date current_time current_timestamp \
    current_role current_user localtime localtimestamp session_user user";

fn resolve_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path)
}

/// Returns the name and the argument count of each call in the `query` records of `directory`.
fn collect_calls(directory: &str) -> HashSet<(String, usize)> {
    let mut calls = HashSet::new();
    let paths = fs::read_dir(resolve_path(directory)).unwrap().map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.extension().is_some_and(|it| it == "slt")) {
        for record in fs::read_to_string(path).unwrap().split("\nquery ").skip(1) {
            let sql = record.split("\n----").next().unwrap();
            // This tokenizer refuses the bytes above 0x7F in an escape string, which Shoal accepts.
            let sql = sql.replace('\\', "");
            let tokens = Tokenizer::new(&PostgreSqlDialect {}, &sql).tokenize().unwrap();
            calls.extend((0..tokens.len()).filter_map(|start| parse_call(&tokens[start..])));
        }
    }
    calls
}

fn parse_call(tokens: &[Token]) -> Option<(String, usize)> {
    let [Token::Word(word), rest @ ..] = tokens else { return None };
    let name = word.value.to_lowercase();
    let [Token::LParen, arguments @ ..] = rest else {
        return BARE_FUNCTIONS.split(' ').any(|it| it == name).then_some((name, 0));
    };
    let (mut depth, mut count) = (0, usize::from(arguments[0] != Token::RParen));
    for token in arguments {
        match token {
            Token::RParen if depth == 0 => break,
            Token::Comma if depth == 0 => count += 1,
            Token::LParen | Token::LBracket => depth += 1,
            Token::RParen | Token::RBracket => depth -= 1,
            _ => {}
        }
    }
    Some((name, count))
}

#[test]
fn every_allowed_function_has_a_test() {
    let mut untested = Vec::new();
    for (reference, directory) in TEST_DIRECTORIES {
        let calls = collect_calls(directory);
        untested.extend(
            reference
                .list_functions()
                .filter(|(name, accepts_count)| {
                    !calls.iter().any(|call| call.0 == *name && accepts_count(call.1))
                })
                .map(|(name, _)| name),
        );
    }
    assert_eq!(untested, [""; 0]);
}

#[test]
fn every_function_of_trino_is_tested_and_documented() {
    for path in ["tests/trino/functions.sql", "docs/trino.md"] {
        let text = fs::read_to_string(resolve_path(path)).unwrap().to_lowercase();
        let words: HashSet<_> = text.split(|it: char| !it.is_alphanumeric() && it != '_').collect();
        let missing: Vec<_> =
            shoal_sql::list_trino_functions().filter(|it| !words.contains(it)).collect();
        assert_eq!(missing, [""; 0], "{path}");
    }
}

#[test]
fn every_allowed_function_is_documented() {
    let manual = fs::read_to_string(resolve_path("docs/functions.md")).unwrap();
    let quoted = manual.split('`').skip(1).step_by(2);
    let names: HashSet<_> = quoted.filter_map(|code| code.split('(').next()).collect();
    let functions = TEST_DIRECTORIES.iter().flat_map(|(reference, _)| reference.list_functions());
    let undocumented: Vec<_> =
        functions.map(|(name, _)| name).filter(|name| !names.contains(name)).collect();
    assert_eq!(undocumented, [""; 0]);
}

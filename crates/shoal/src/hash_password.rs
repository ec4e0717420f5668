//! `shoal hash-password`.

use std::io::{IsTerminal, read_to_string, stdin};

use anyhow::{Result, ensure};
use shoal_server::PasswordHash;

pub(crate) fn print_password_hash() -> Result<()> {
    let input = match stdin().is_terminal() {
        true => rpassword::prompt_password("Password: ")?,
        false => read_to_string(stdin())?,
    };
    let mut lines = input.trim_start_matches('\u{feff}').split(['\r', '\n']);
    let password = lines.next().unwrap_or_default();
    ensure!(
        lines.all(|line| line.trim().is_empty()),
        "standard input must have one line: the password"
    );
    println!("{}", PasswordHash::new(password)?.encode_text());
    Ok(())
}

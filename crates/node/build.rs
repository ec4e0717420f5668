//! Hashes everything that decides what a plan means, for `ENGINE_VERSION`.

use std::path::{Path, PathBuf};
use std::{fs, io};

use xxhash_rust::xxh3::Xxh3;

/// The crates that have no part in planning or running a query. Any other crate is hashed.
const UNHASHED_CRATES: [&str; 5] = ["bench", "lake", "shoal", "simulator", "store"];

fn main() -> io::Result<()> {
    let mut roots = vec![PathBuf::from("../../Cargo.toml"), PathBuf::from("../../Cargo.lock")];
    for directory in list_entries(Path::new(".."))? {
        let is_excluded = UNHASHED_CRATES.iter().any(|name| directory.ends_with(name));
        if !is_excluded && directory.join("Cargo.toml").is_file() {
            roots.extend([directory.join("Cargo.toml"), directory.join("src")]);
        }
    }
    let mut hasher = Xxh3::new();
    for root in roots {
        println!("cargo::rerun-if-changed={}", root.display());
        hash_tree(&root, &mut hasher)?;
    }
    println!("cargo::rustc-env=SHOAL_SOURCE_HASH={:012x}", hasher.digest() >> 16);
    Ok(())
}

fn hash_tree(path: &Path, hasher: &mut Xxh3) -> io::Result<()> {
    if path.is_dir() {
        return list_entries(path)?.iter().try_for_each(|entry| hash_tree(entry, hasher));
    }
    let contents = fs::read(path)?;
    hasher.update(format!("{}\0{}\0", path.display(), contents.len()).as_bytes());
    hasher.update(&contents);
    Ok(())
}

/// Returns the entries of `directory` in order, less hidden ones such as an editor's.
fn list_entries(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if !entry.file_name().as_encoded_bytes().starts_with(b".") {
            paths.push(entry.path());
        }
    }
    paths.sort();
    Ok(paths)
}

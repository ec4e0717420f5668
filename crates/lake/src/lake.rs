//! A lake's directory, location and descriptor file.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::generator::{generate_fact_files, generate_tables};
use crate::spec::LakeSpec;

const DESCRIPTOR_FILE: &str = "lake.json";
const ARCHIVE_DIRECTORY: &str = "_archive";
/// Outside every table's directory, so that no listing of a table contains a partial file.
const STAGING_FILE: &str = "_staging.tmp";

/// A generated lake on the local disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lake {
    /// The parameters that the lake was generated from.
    pub spec: LakeSpec,
    /// The URL under which readers see `directory`, without a trailing slash: their catalog URL.
    pub location: String,
    /// The warehouse root on the local disk.
    #[serde(skip)]
    pub directory: PathBuf,
}

impl Lake {
    /// Writes a new lake into `directory`, which must be empty or absent, on all cores.
    ///
    /// `location` is the URL that the metadata records for `directory`, such as
    /// `s3://lake/warehouse` or `file:///data/warehouse`.
    pub fn generate(spec: &LakeSpec, directory: &Path, location: &str) -> Result<Self> {
        let lake = Self::create(spec, directory, location)?;
        generate_tables(&lake)?;
        lake.publish_file(DESCRIPTOR_FILE, &serde_json::to_vec_pretty(&lake)?)?;
        Ok(lake)
    }

    /// Writes only the fact tables' data files, with the paths and content that
    /// [`Lake::generate`] gives them.
    pub fn generate_data_files(spec: &LakeSpec, directory: &Path) -> Result<()> {
        generate_fact_files(&Self::create(spec, directory, "")?)
    }

    fn create(spec: &LakeSpec, directory: &Path, location: &str) -> Result<Self> {
        spec.validate_fields()?;
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let is_empty = fs::read_dir(directory)?.next().is_none();
        ensure!(is_empty, "directory {} is not empty", directory.display());
        Ok(Self {
            spec: spec.clone(),
            location: location.trim_end_matches('/').to_owned(),
            directory: directory.to_owned(),
        })
    }

    /// Opens the lake in `directory`. Fails unless [`Lake::generate`] completed there.
    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(DESCRIPTOR_FILE);
        let content = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let lake: Self = serde_json::from_slice(&content)
            .with_context(|| format!("cannot parse {}", path.display()))?;
        lake.spec.validate_fields()?;
        Ok(Self { directory: directory.to_owned(), ..lake })
    }

    pub(crate) fn format_url(&self, relative_path: &str) -> String {
        format!("{}/{relative_path}", self.location)
    }

    /// The inverse of [`Self::format_url`].
    pub(crate) fn get_relative_path<'a>(&self, url: &'a str) -> Result<&'a str> {
        url.strip_prefix(&self.location)
            .and_then(|path| path.strip_prefix('/'))
            .with_context(|| format!("{url} is outside the lake's location {}", self.location))
    }

    pub(crate) fn open_file(&self, url: &str) -> Result<fs::File> {
        let path = self.directory.join(self.get_relative_path(url)?);
        fs::File::open(&path).with_context(|| format!("cannot open {}", path.display()))
    }

    pub(crate) fn read_file(&self, url: &str) -> Result<Vec<u8>> {
        let path = self.directory.join(self.get_relative_path(url)?);
        fs::read(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// Writes a file that no reader knows of yet, and returns its URL.
    pub(crate) fn write_file(&self, relative_path: &str, content: &[u8]) -> Result<String> {
        let path = self.directory.join(relative_path);
        create_parent_directory(&path)?;
        fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(self.format_url(relative_path))
    }

    /// Creates `url` as a hard link to `source_url`.
    pub(crate) fn link_file(&self, source_url: &str, url: &str) -> Result<()> {
        let path = self.directory.join(self.get_relative_path(url)?);
        fs::hard_link(self.directory.join(self.get_relative_path(source_url)?), &path)
            .with_context(|| format!("cannot create {}", path.display()))
    }

    /// Creates or replaces a file atomically. Calls must not overlap.
    pub(crate) fn publish_file(&self, relative_path: &str, content: &[u8]) -> Result<()> {
        self.write_file(STAGING_FILE, content)?;
        move_file(&self.directory.join(STAGING_FILE), &self.directory.join(relative_path))
    }

    /// Removes a file from its table, and keeps it for the answer checker.
    pub(crate) fn archive_file(&self, url: &str) -> Result<()> {
        let path = self.get_relative_path(url)?;
        move_file(&self.directory.join(path), &self.directory.join(ARCHIVE_DIRECTORY).join(path))
    }

    pub(crate) fn delete_file(&self, url: &str) -> Result<()> {
        let path = self.directory.join(self.get_relative_path(url)?);
        fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))
    }
}

fn move_file(source: &Path, target: &Path) -> Result<()> {
    create_parent_directory(target)?;
    fs::rename(source, target)
        .with_context(|| format!("cannot rename {} to {}", source.display(), target.display()))
}

fn create_parent_directory(path: &Path) -> Result<()> {
    let parent = path.parent().unwrap_or(path);
    fs::create_dir_all(parent).with_context(|| format!("cannot create {}", parent.display()))
}

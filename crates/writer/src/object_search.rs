//! Finds a table or a view by its UUID, after it has lost its name.

use std::time::Duration;

use futures::{StreamExt, stream};
use shoal_catalog::StoredObject;
use shoal_core::{Error, ErrorKind, Result, qualify_namespace, split_namespace};

use crate::Writer;

const MAX_CONCURRENT_LOADS: usize = 16;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(20);

impl Writer {
    /// Searches `namespace` first, and then the rest of its catalog. The object's metadata file is below `location`.
    pub(crate) async fn search_catalog(
        &self,
        namespace: &str,
        uuid: &str,
        location: &str,
    ) -> Result<Option<StoredObject>> {
        // The directory is the name, and the metadata has absolute paths.
        if self.committer.reads_directories(namespace) {
            return Ok(None);
        }
        let search = async {
            let catalog = split_namespace(namespace).0;
            let objects = self.catalog.list_objects(catalog).await?.into_iter();
            let mut names =
                Vec::from_iter(objects.map(|it| (qualify_namespace(catalog, &it.0), it.1)));
            names.sort_by_key(|it| it.0 != namespace);
            self.search_names(names, uuid, location).await
        };
        tokio::time::timeout(SEARCH_TIMEOUT, search).await.unwrap_or_else(|_| {
            let message =
                format!("the search for the UUID {uuid} has not ended within {SEARCH_TIMEOUT:?}");
            Err(Error::new(ErrorKind::Unavailable, message))
        })
    }

    /// `names` are pairs of a qualified namespace and a name. It skips the objects that this node could
    /// not have written: those of other formats, and those that it cannot read.
    pub(crate) async fn search_names(
        &self,
        names: Vec<(String, String)>,
        uuid: &str,
        location: &str,
    ) -> Result<Option<StoredObject>> {
        let load_object = |(namespace, name): (String, String)| async move {
            match self.committer.load_object_below(&namespace, &name, location).await {
                Err(error) if !error.kind.is_transient() => Ok(None),
                result => result,
            }
        };
        let mut objects =
            stream::iter(names).map(load_object).buffer_unordered(MAX_CONCURRENT_LOADS);
        let mut outcome = Ok(None);
        while let Some(result) = objects.next().await {
            match result {
                Ok(Some(object)) if object.get_uuid() == uuid => return Ok(Some(object)),
                Ok(_) => {}
                // An unavailable object matters only if no other has the UUID.
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }
}

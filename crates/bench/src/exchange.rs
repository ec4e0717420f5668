//! The documents that the machines of a run exchange, in a bucket of the stand-in.
//!
//! They carry addresses, one start time, measurements and answers to check. Each machine takes what
//! it does from its own command line.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use itertools::Itertools;
use reqwest::{Method, StatusCode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::host::HostUsage;
use crate::nodes::{HttpClient, NodeInfo};
use crate::phases::{Phase, PhaseKind};

pub(crate) const BUCKET: &str = "bench";
/// The run's record, relative to the stand-in's root.
pub(crate) const RECORD_PATH: &str = "bench/requests.jsonl";
const DOCUMENT_TIMEOUT: Duration = Duration::from_secs(2);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The time in which a machine repeats a request whose reply was lost.
pub(crate) const RETRY_PERIOD: Duration = DOCUMENT_TIMEOUT.saturating_add(POLL_INTERVAL);
/// How long the stand-in may be unreachable once it has answered. It ends with the load driver.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long machines wait for each other to start, which includes generating the lake.
const START_TIMEOUT: Duration = Duration::from_secs(1800);

/// What a machine publishes once its nodes are ready, and again whenever it changes.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct MachineState {
    /// The options that must be the same on all machines.
    pub(crate) shared_options: String,
    /// The current node at each of the machine's node indexes.
    pub(crate) nodes: Vec<(usize, NodeInfo)>,
    /// Present after the run.
    pub(crate) usage: Option<HostUsage>,
    /// Why the machine gave up.
    pub(crate) error: Option<String>,
}

/// Lists the nodes of all `machines`, in the order of their indexes.
pub(crate) fn list_nodes(machines: Vec<MachineState>) -> Vec<NodeInfo> {
    let nodes = machines.into_iter().flat_map(|machine| machine.nodes);
    nodes.sorted_by_key(|(index, _)| *index).map(|(_, node)| node).collect()
}

/// What the load driver publishes once all machines are ready, and again after the last reply.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub(crate) struct RunState {
    pub(crate) start_micros: i64,
    pub(crate) has_ended: bool,
}

pub(crate) struct Exchange {
    http: HttpClient,
    address: String,
    outage_timeout: Duration,
}

impl Exchange {
    /// Waits until the stand-in at `address` answers. `phases` may cut a machine off from it.
    pub(crate) async fn connect(address: &str, phases: &[Phase]) -> Result<Self> {
        let http = HttpClient::new()?;
        let deadline = Instant::now() + START_TIMEOUT;
        while let Err(error) = http.get(address, "/_shoal/profile").await {
            if Instant::now() > deadline {
                return Err(error.context(format!("no stand-in answers at {address}")));
            }
            sleep(POLL_INTERVAL).await;
        }
        let partitions = phases.iter().filter(|phase| phase.kind == PhaseKind::ZoneSilent);
        let outage_timeout = OUTAGE_TIMEOUT + partitions.map(|phase| phase.duration).sum();
        Ok(Self { http, address: address.to_owned(), outage_timeout })
    }

    pub(crate) async fn publish_run(&self, state: RunState) -> Result<()> {
        self.send_document_request(Method::PUT, "run", serde_json::to_vec(&state)?).await.map(drop)
    }

    pub(crate) async fn publish_machine(&self, index: usize, state: &MachineState) -> Result<()> {
        let name = format!("machine-{index}");
        self.send_document_request(Method::PUT, &name, serde_json::to_vec(state)?).await.map(drop)
    }

    /// Returns the run's state once it satisfies `is_expected`.
    pub(crate) async fn wait_for_run(
        &self,
        is_expected: impl Fn(&RunState) -> bool,
    ) -> Result<RunState> {
        self.wait_for_document("run", is_expected).await
    }

    /// Returns the state of `machine_count` machines once each satisfies `is_expected`. Fails if
    /// one has given up.
    pub(crate) async fn wait_for_machines(
        &self,
        machine_count: usize,
        is_expected: impl Fn(&MachineState) -> bool,
    ) -> Result<Vec<MachineState>> {
        let wait_for_machine = async |index| {
            let name = format!("machine-{index}");
            let is_final = |state: &MachineState| state.error.is_some() || is_expected(state);
            let state =
                tokio::time::timeout(START_TIMEOUT, self.wait_for_document(&name, is_final));
            let state =
                state.await.with_context(|| format!("machine {index} does not report"))??;
            match &state.error {
                Some(error) => bail!("machine {index} failed: {error}"),
                None => Ok(state),
            }
        };
        try_join_all((0..machine_count).map(wait_for_machine)).await
    }

    async fn wait_for_document<T: DeserializeOwned>(
        &self,
        name: &str,
        is_expected: impl Fn(&T) -> bool,
    ) -> Result<T> {
        loop {
            if let Some(bytes) = self.send_document_request(Method::GET, name, Vec::new()).await? {
                let document = serde_json::from_slice(&bytes)?;
                if is_expected(&document) {
                    return Ok(document);
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Copies the object `BUCKET/KEY` to the file `target`.
    pub(crate) async fn download_object(&self, object: &str, target: &Path) -> Result<()> {
        let content =
            self.send_object_request(Method::GET, object, Vec::new(), DOWNLOAD_TIMEOUT).await?;
        fs::create_dir_all(target.parent().context("target has no parent directory")?)?;
        Ok(fs::write(target, content.with_context(|| format!("the stand-in has no {object}"))?)?)
    }

    async fn send_document_request(
        &self,
        method: Method,
        name: &str,
        body: Vec<u8>,
    ) -> Result<Option<Vec<u8>>> {
        let object = format!("{BUCKET}/{name}.json");
        self.send_object_request(method, &object, body, DOCUMENT_TIMEOUT).await
    }

    /// Returns the reply's body, or `None` for a missing object. Retries the stand-in's faults.
    async fn send_object_request(
        &self,
        method: Method,
        object: &str,
        body: Vec<u8>,
        timeout: Duration,
    ) -> Result<Option<Vec<u8>>> {
        let path = format!("/{object}");
        let send = async || {
            let request = self.http.create_request(method.clone(), &self.address, &path);
            let response = request.timeout(timeout).body(body.clone()).send().await?;
            if response.status() == StatusCode::NOT_FOUND {
                return Ok(None);
            }
            reqwest::Result::Ok(Some(response.error_for_status()?.bytes().await?.into()))
        };
        let deadline = Instant::now() + self.outage_timeout;
        loop {
            match send().await {
                Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                outcome => return outcome.context("lost the stand-in"),
            }
        }
    }
}

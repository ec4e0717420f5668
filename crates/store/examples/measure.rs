//! Measures a stand-in's latency quantiles over HTTP, next to those of its profile.
//!
//! Each connection sends its next request when the last one finishes. The quantiles are therefore
//! per request, which is what a profile describes, and the `instant` profile shows capacity.

use std::time::{Duration, Instant};

use clap::Parser;
use reqwest::{Client, Method};
use shoal_store::{Profile, StoreOptions, StoreServer};
use tokio::task::JoinSet;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Each quantile with its z-score.
const QUANTILES: [(f64, f64); 4] = [(0.5, 0.0), (0.95, 1.645), (0.99, 2.326), (0.999, 3.090)];

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = "s3")]
    profile: Profile,
    /// The number of requests for each method.
    #[arg(long, default_value_t = 50_000)]
    requests: usize,
    #[arg(long, default_value_t = 250)]
    connections: usize,
    #[arg(long, default_value_t = 1024)]
    object_bytes: usize,
    /// The number of threads of the server.
    #[arg(long, default_value = "4")]
    threads: std::num::NonZeroUsize,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let profile = arguments.profile;
    let root = tempfile::tempdir()?;
    std::fs::create_dir(root.path().join("bucket"))?;
    let options = StoreOptions::new(root.path(), profile);
    let server = StoreServer::start(StoreOptions { thread_count: arguments.threads, ..options })?;
    let transfer_ms =
        profile.bytes_per_second.map_or(0.0, |rate| 1e3 * arguments.object_bytes as f64 / rate);

    for (method, median_ms, sigma) in [
        (Method::PUT, profile.write_median_ms, profile.write_sigma),
        (Method::GET, profile.read_median_ms, profile.read_sigma),
    ] {
        let start = Instant::now();
        let mut latencies = measure_latencies(&server, &method, &arguments).await;
        let rate = latencies.len() as f64 / start.elapsed().as_secs_f64();
        anyhow::ensure!(!latencies.is_empty(), "no {method} succeeded");
        latencies.sort_unstable();
        println!("{method}: {} of {} succeeded, {rate:.0}/s", latencies.len(), arguments.requests);
        for (quantile, z_score) in QUANTILES {
            let expected_ms = median_ms * (sigma * z_score).exp() + transfer_ms;
            let actual_ms =
                latencies[(latencies.len() as f64 * quantile) as usize].as_secs_f64() * 1e3;
            println!("  p{:<4} {actual_ms:7.1} ms, profile {expected_ms:7.1} ms", quantile * 100.0);
        }
        println!("  max   {:7.1} ms", latencies[latencies.len() - 1].as_secs_f64() * 1e3);
    }
    Ok(())
}

/// Returns the latency, to the last byte, of each request that succeeded.
async fn measure_latencies(
    server: &StoreServer,
    method: &Method,
    arguments: &Arguments,
) -> Vec<Duration> {
    let client = Client::builder().no_proxy().build().expect("the TLS backend initialises");
    let body =
        bytes::Bytes::from(vec![0; if method == Method::PUT { arguments.object_bytes } else { 0 }]);
    let mut connections = JoinSet::new();
    for index in 0..arguments.connections {
        let url = format!("{}/bucket/{index}", server.get_endpoint_url());
        let request = client.request(method.clone(), url).body(body.clone());
        let request_count = (index..arguments.requests).step_by(arguments.connections).len();
        connections.spawn(async move {
            let mut latencies = Vec::with_capacity(request_count);
            for _ in 0..request_count {
                let request = request.try_clone().expect("the body is not a stream");
                let start = Instant::now();
                if async { request.send().await?.error_for_status()?.bytes().await }.await.is_ok() {
                    latencies.push(start.elapsed());
                }
            }
            latencies
        });
    }
    connections.join_all().await.concat()
}

//! The `shoal-store` program.

use std::net::ToSocketAddrs;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;

use anyhow::Context;
use clap::Parser;
use shoal_store::{Profile, StoreOptions, StoreServer};
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// An S3 stand-in on local files, with S3's latency, throttling and failures.
///
/// It accepts any credentials, and prints its HOST:PORT once it listens.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Each subdirectory of DIR is a bucket.
    #[arg(long, value_name = "DIR")]
    root: PathBuf,
    /// Port 0 picks a free port.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:9000")]
    listen: String,
    /// One of s3, s3-cold, s3-strict, express and instant.
    #[arg(long, default_value = "s3")]
    profile: Profile,
    /// Seeds the sequence of latencies and faults.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of threads that serve requests [default: the number of cores, at most 8]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The share of requests whose latency is multiplied by 10.
    #[arg(long, value_name = "P", default_value_t = 0.0)]
    straggler_probability: f64,
    /// Serve the object NAME.EXT under every key NAME~NUMBER.EXT too.
    #[arg(long)]
    aliases: bool,
    /// Be a read replica: serve the objects in --root, which must be immutable, and forward every
    /// other request to this stand-in.
    #[arg(long, value_name = "HOST:PORT")]
    upstream: Option<String>,
    /// Keep the upstream objects whose keys end in one of these, which must never change.
    #[arg(long, value_name = "SUFFIXES", value_delimiter = ',', requires = "upstream")]
    immutable: Vec<String>,
    /// The number of replicas, which share each partition's read rate equally.
    #[arg(long, value_name = "N", default_value = "1", requires = "upstream")]
    replica_count: NonZeroU32,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let Arguments { root, listen, mut profile, seed, threads, upstream, .. } = arguments;
    profile.straggler_probability = arguments.straggler_probability;
    if let Some(rate) = &mut profile.partition_reads_per_second {
        *rate /= f64::from(arguments.replica_count.get());
    }
    let (has_aliases, immutable_suffixes) = (arguments.aliases, arguments.immutable);
    let mut options = StoreOptions {
        seed,
        has_aliases,
        upstream,
        immutable_suffixes,
        ..StoreOptions::new(&root, profile)
    };
    options.thread_count = threads.unwrap_or(options.thread_count);
    options.listen = (listen.to_socket_addrs().ok().and_then(|mut addresses| addresses.next()))
        .with_context(|| format!("--listen {listen} does not resolve to HOST:PORT"))?;

    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let server = StoreServer::start(options)
        .with_context(|| format!("cannot serve {} on {listen}", root.display()))?;
    println!("{}", server.get_address());
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

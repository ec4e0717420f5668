//! `cargo xtask`: the one entry point for set-up, lints and tests, for people and CI alike.
//!
//! Everything that it installs, apart from Debian's packages, goes under `target/`.

mod archive;
mod planted_bugs;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::{self, available_parallelism};
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};

const USAGE: &str = "usage: cargo xtask <task>

  test        Install the tools, then run every lint and test
  lint        Run rustfmt, clippy, ruff and mypy
  setup       Install the Python environment, the test servers and Spark under target/
  dist        Build the release archive under target/dist/
  superset    Install Superset and Polars under target/ (1.2 GB), and check that they work
  plant-bugs  Check that the simulator catches each bug planted in the protocol";

/// Spark, whose distribution has a Hive metastore, and Sail. They take 1.3 GB.
const WRITER_PACKAGES: &str =
    "pyspark[connect]==4.1.1 pysail==0.7.2 numpy==2.4.6 pandas==3.1.2 pyarrow==27.0.0";

/// The conda-forge packages of the servers that the Python tests start.
const SERVER_PACKAGES: &str = "minio-server=2025.01.20.14.49.07 postgresql=18 seaweedfs=4.18";

/// The conda-forge packages against which the Helm chart is tested. They take 700 MB.
const KUBERNETES_PACKAGES: &str =
    "kubernetes-helm=4.2 kubernetes-server=1.34 kubernetes-client=1.34 etcd=3.4";

/// The OpenID Connect provider of the tests, from npm, and its runtime, from conda-forge.
const PROVIDER_PACKAGES: [&str; 2] = ["oidc-provider@9.18.0", "nodejs=24"];

/// Superset imports rich and cachetools without declaring them, and fails with a later Flask-Caching.
const SUPERSET_PACKAGES: &str = "apache-superset==6.1.0 psycopg2-binary==2.9.13 flask-caching==2.3.1 rich cachetools \
     connectorx==0.4.6 polars==2.2.0 trino==0.341.0";

const FORMAT_COMMAND: &str = "cargo fmt --all --check";
const CLIPPY_COMMAND: &str = "cargo clippy --workspace --all-targets --locked -- -D warnings";

/// Each pytest worker starts clusters of its own.
const CORES_PER_TEST_WORKER: usize = 5;

fn main() -> Result<()> {
    let repository = Repository::locate_root()?;
    let arguments: Vec<String> = env::args().skip(1).collect();
    match arguments.join(" ").as_str() {
        "setup" => repository.install_tools(),
        "lint" => {
            repository.install_python_environment()?;
            repository.lint_python()?;
            repository.run_in(".", FORMAT_COMMAND)?;
            repository.run_in(".", CLIPPY_COMMAND)
        }
        "test" => {
            thread::scope(|scope| {
                // The installation waits for the network while the compiler has the cores.
                let installation = scope.spawn(|| {
                    repository.install_tools()?;
                    repository.lint_python()
                });
                repository.run_in(".", FORMAT_COMMAND)?;
                repository.build_tests()?;
                installation.join().expect("the installation does not panic")
            })?;
            repository.run_tests()
        }
        "dist" => {
            repository.run_in(".", "cargo build --release --locked")?;
            let path = archive::create_archive(&repository.root, &repository.target_directory)?;
            println!("{}", path.display());
            Ok(())
        }
        "superset" => {
            repository.install_tools()?;
            // Superset needs an older SQLAlchemy.
            repository.install_separate_environment("superset", SUPERSET_PACKAGES)?;
            repository.build_tests()?;
            repository.run_in("python", "pytest tests/clients/superset_check.py")
        }
        "plant-bugs" => {
            let scratch_directory = repository.target_directory.join("planted-bugs");
            planted_bugs::check_planted_bugs(&repository.root, &scratch_directory)
        }
        _ => bail!("{USAGE}"),
    }
}

struct Repository {
    root: PathBuf,
    target_directory: PathBuf,
}

impl Repository {
    fn locate_root() -> Result<Self> {
        let manifest_directory = env::var("CARGO_MANIFEST_DIR").context("run as `cargo xtask`")?;
        let root = Path::new(&manifest_directory).parent().context("xtask/ has no parent")?;
        let target = env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into());
        Ok(Self { root: root.to_owned(), target_directory: root.join(target) })
    }

    fn install_tools(&self) -> Result<()> {
        self.install_python_environment()?;
        install_debian_package("chromium", "command -v chromium");
        install_debian_package("nftables", "command -v nft");
        install_debian_package("default-jdk-headless", "command -v javac");
        install_debian_package("libpostgresql-jdbc-java", "ls /usr/share/java/postgresql.jar");
        self.install_conda_packages("tools", SERVER_PACKAGES)?;
        self.install_conda_packages("kubernetes", KUBERNETES_PACKAGES)?;
        // With pandas installed, PyArrow would convert values in other ways.
        self.install_separate_environment("writers", WRITER_PACKAGES)?;
        self.install_promtool();
        self.install_openldap();
        self.install_identity_provider()
    }

    /// conda-forge's build has no server. Debian's is extracted, since its installation would start one.
    fn install_openldap(&self) {
        let directory = self.target_directory.join("openldap");
        let script = "{ [ $(id -u) != 0 ] || apt-get update -qq; } \
            && apt-get download -qq slapd \
                $(apt-cache depends slapd | awk '/Depends: lib(ldap|ltdl|sasl|wrap)/ { print $2 }') \
            && for package in *.deb; do dpkg-deb --extract $package . && rm $package || exit; done";
        let install = || {
            fs::create_dir_all(&directory)?;
            run_command(Command::new("sh").args(["-c", script]).current_dir(&directory))
        };
        if install_if_changed(&directory, script, install).is_err() {
            eprintln!(
                "warning: cannot install OpenLDAP, so the tests that need it will be skipped"
            );
        }
    }

    fn install_identity_provider(&self) -> Result<()> {
        let directory = self.target_directory.join("oidc-provider");
        let [provider, runtime] = PROVIDER_PACKAGES;
        install_if_changed(&directory, &PROVIDER_PACKAGES.join(" "), || {
            create_conda_environment(&directory, runtime)?;
            let mut command = Command::new(directory.join("bin/node"));
            command.arg(directory.join("bin/npm")).args([
                "install",
                "--silent",
                "--ignore-scripts",
            ]);
            run_command(command.arg("--prefix").arg(&directory).arg(provider))
        })
    }

    /// It is extracted from Debian's package, whose installation would start a server.
    fn install_promtool(&self) {
        let script = "[ -x promtool ] || { { [ $(id -u) != 0 ] || apt-get update -qq; } \
            && apt-get download -qq prometheus \
            && dpkg-deb --fsys-tarfile prometheus_*.deb \
                | tar -x --strip-components=3 ./usr/bin/promtool \
            && rm prometheus_*.deb; }";
        let mut command = Command::new("sh");
        command.args(["-c", script]).current_dir(self.target_directory.join("tools/bin"));
        if run_command(&mut command).is_err() {
            eprintln!("warning: cannot install promtool, without which no alert is tested");
        }
    }

    fn install_python_environment(&self) -> Result<()> {
        let directory = self.target_directory.join("venv");
        let project = fs::read_to_string(self.root.join("python/pyproject.toml"))?;
        // The installation is editable, so it is also out of date when the checkout moves.
        let specification = format!("{}\n{project}", self.root.display());
        install_if_changed(&directory, &specification, || {
            run_command(Command::new("python3").args(["-m", "venv"]).arg(&directory))
                .context("Python 3.11 or later, with its venv module, is required")?;
            self.run_in("python", "python -m pip install --quiet --editable .[dev]")
        })
    }

    fn install_separate_environment(&self, name: &str, packages: &str) -> Result<()> {
        let directory = self.target_directory.join(name);
        install_if_changed(&directory, packages, || {
            run_command(Command::new("python3").args(["-m", "venv"]).arg(&directory))?;
            let mut command = Command::new(directory.join("bin/pip"));
            run_command(command.args(["install", "--quiet"]).args(packages.split(' ')))
        })
    }

    fn install_conda_packages(&self, name: &str, packages: &str) -> Result<()> {
        let directory = self.target_directory.join(name);
        install_if_changed(&directory, packages, || create_conda_environment(&directory, packages))
    }

    fn lint_python(&self) -> Result<()> {
        self.run_in("python", "ruff check")?;
        self.run_in("python", "ruff format --check")?;
        self.run_in("python", "mypy")
    }

    fn build_tests(&self) -> Result<()> {
        // `--all-targets` resolves the same features as `cargo test`, so the binaries for pytest
        // and the Rust tests share one build of DataFusion.
        self.run_in(".", "cargo build --workspace --all-targets --locked")
    }

    fn run_tests(&self) -> Result<()> {
        self.run_in(".", "cargo test --workspace --locked")?;
        let worker_count = available_parallelism()?.get().div_ceil(CORES_PER_TEST_WORKER);
        // `conftest.py` orders the files.
        let options =
            format!("--numprocesses {worker_count} --dist loadfile --no-loadscope-reorder");
        thread::scope(|scope| {
            // The Python tests mostly wait, so clippy gets the cores that they leave idle.
            let clippy = scope.spawn(|| self.run_in(".", &format!("nice -n 19 {CLIPPY_COMMAND}")));
            self.run_in("python", &format!("pytest {options} --durations 20"))?;
            clippy.join().expect("clippy's thread does not panic")
        })
    }

    /// Runs `command_line` in a directory of the repository, with the installed tools on `PATH`.
    fn run_in(&self, directory: &str, command_line: &str) -> Result<()> {
        let tool_paths =
            ["venv/bin", "tools/bin", "superset/bin"].map(|path| self.target_directory.join(path));
        let inherited_path = env::var_os("PATH").unwrap_or_default();
        let paths = tool_paths.into_iter().chain(env::split_paths(&inherited_path));

        let mut words = command_line.split(' ');
        let mut command = Command::new(words.next().context("empty command line")?);
        command.args(words).current_dir(self.root.join(directory));
        command.env("PATH", env::join_paths(paths)?);
        command.env("SHOAL_BIN_DIR", self.target_directory.join("debug"));
        // `cargo run` sets these for xtask itself. Some build scripts watch them, and would be
        // rerun, with all their dependents, whenever a plain `cargo` command ran in between.
        for (name, _) in env::vars_os() {
            let text = name.to_string_lossy();
            if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
                command.env_remove(&name);
            }
        }
        run_command(&mut command)
    }
}

fn create_conda_environment(directory: &Path, packages: &str) -> Result<()> {
    let mut command = Command::new("micromamba");
    command.args(["create", "--yes", "--quiet", "--override-channels"]);
    command.args(["--channel", "conda-forge", "--prefix"]).arg(directory);
    run_command(command.args(packages.split(' '))).context(
        "cannot install the test servers: this step requires micromamba on PATH \
                 (https://mamba.readthedocs.io)",
    )
}

/// Installs Debian's `package` if the shell command `probe` fails and installing takes no password.
/// Without the package, the tests that need it are skipped.
fn install_debian_package(package: &str, probe: &str) {
    let script = format!(
        "{probe} || {{ [ $(id -u) = 0 ] && apt-get update -qq \
         && apt-get install -qq --yes --no-install-recommends {package}; }}"
    );
    let mut command = Command::new("sh");
    if run_command(command.args(["-c", &script]).env("DEBIAN_FRONTEND", "noninteractive")).is_err()
    {
        eprintln!("warning: {package} is not installed, so the tests that need it will be skipped");
    }
}

/// Calls `install` unless it last succeeded in `directory` with the same `specification`.
fn install_if_changed(
    directory: &Path,
    specification: &str,
    install: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let stamp_path = directory.join("xtask.stamp");
    if fs::read_to_string(&stamp_path).is_ok_and(|stamp| stamp == specification) {
        return Ok(());
    }
    install()?;
    Ok(fs::write(stamp_path, specification)?)
}

fn run_command(command: &mut Command) -> Result<()> {
    let words = [command.get_program()].into_iter().chain(command.get_args());
    let command_line = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    eprintln!("$ {command_line}");
    let status = command.status().with_context(|| format!("cannot start `{command_line}`"))?;
    ensure!(status.success(), "`{command_line}` failed ({status})");
    Ok(())
}

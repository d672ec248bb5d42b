//! Child processes that cannot outlive this one, however it ends.

use std::{
    env, fs, io,
    path::{Path, PathBuf},
    process::{self, Child, Command},
    sync::{LazyLock, OnceLock, mpsc},
    thread,
};

use rustix::process::{Signal, set_parent_process_death_signal};

const PARENT: &str = "KVKEEP_TIED_TO_PID";

static PROGRAM: OnceLock<PathBuf> = OnceLock::new();

/// Names the `kvkeep` executable. The first call decides.
pub fn set_program(path: &Path) {
    // A bare name is for PATH to resolve.
    let absolute = std::path::absolute(path).ok().filter(|_| path.components().count() > 1);
    PROGRAM.get_or_init(|| absolute.unwrap_or_else(|| path.to_owned()));
}

/// The `kvkeep` executable: the running program, unless another was named.
pub fn program() -> PathBuf {
    PROGRAM.get_or_init(|| env::current_exe().unwrap_or_else(|_| "kvkeep".into())).clone()
}

type Order = (Command, mpsc::Sender<io::Result<Child>>);

/// Linux sends the death signal when the *thread* that forked ends, so all children come from one that never does.
static SPAWNER: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
    let (orders, queue) = mpsc::channel::<Order>();
    thread::spawn(move || {
        for (mut command, reply) in queue {
            let _ = reply.send(command.spawn());
        }
    });
    orders
});

/// Starts a child that the kernel kills when this process ends, even if the child is frozen. The child must call
/// [`tie_to_parent`].
///
/// Tying it from here would take a `fork`, which stalls every thread of a large parent while its page tables are copied.
pub fn spawn_tied(mut command: Command) -> io::Result<Child> {
    command.env(PARENT, process::id().to_string());
    let (reply, spawned) = mpsc::channel();
    SPAWNER.send((command, reply)).expect("the spawner never ends");
    spawned.recv().expect("the spawner answers every order")
}

/// The child's half of [`spawn_tied`]. It does nothing in a process that was started any other way.
pub fn tie_to_parent() {
    let Some(parent) = env::var(PARENT).ok().and_then(|pid| pid.parse::<u32>().ok()) else { return };
    set_parent_process_death_signal(Some(Signal::KILL)).expect("SIGKILL is a valid signal");
    // A parent that died before this has no executable, even while it waits to be reaped.
    if fs::read_link(format!("/proc/{parent}/exe")).is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
        process::exit(1);
    }
}

//! What an operator does with `kvkeep init` and a cluster file.

use std::{
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use kvkeep_net::Admin;
use kvkeep_protocol::{ClusterId, MasterList};

use crate::{Cluster, PATIENCE, Process, program, spawn_tied};

impl Process {
    /// Replaces its `--masters`, from the next start.
    pub fn set_masters(&mut self, masters: impl Into<std::ffi::OsString>) {
        let flag = self.argv.iter().position(|word| word == "--masters").expect("it has a list of masters");
        self.argv[flag + 1] = masters.into();
    }
}

impl Cluster {
    /// It exists once [`Self::init`] has run.
    pub fn cluster_file(&self) -> PathBuf {
        self.dir().join("cluster")
    }

    /// An operator's connection that moves to each successor.
    pub fn admin_from_file(&self) -> Result<Admin> {
        let list: MasterList = self.cluster_file().display().to_string().parse()?;
        Ok(Admin::connect(&self.security().with_masters(&list), &self.addresses())?)
    }

    /// Gives the nodes the cluster file in place of a list, from their next start.
    pub fn give_nodes_the_file(&mut self) {
        let file = self.cluster_file();
        self.nodes.iter_mut().chain(&mut self.witnesses).for_each(|node| node.set_masters(&file));
    }

    /// Runs `kvkeep init` beside running masters and nodes, which writes the cluster file. Gives its notes.
    pub fn init(&mut self, succeeds: Option<ClusterId>) -> Result<String> {
        let mut command = Command::new(program());
        command.args(["init", "--masters", &self.list(&self.addresses()), "--cluster-file"]).arg(self.cluster_file());
        command.arg(format!("--timeout={}s", PATIENCE.as_secs())).args(succeeds.map(|old| format!("--succeeds={old}")));
        command.env_clear().envs(self.credentials().map(|folder| ("KVKEEP_CREDENTIALS", folder)));
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped());
        let output = spawn_tied(command)?.wait_with_output()?;
        let notes = String::from_utf8_lossy(&output.stderr).into_owned();
        ensure!(output.status.success(), "`kvkeep init` failed: {notes}");
        (self.id, self.is_new) =
            (std::fs::read_to_string(self.cluster_file())?.trim().parse::<MasterList>()?.id, false);
        Ok(notes)
    }

    /// The way on when the masters can't prove their history: they start on empty folders, and make a new cluster.
    /// Only the nodes and workers that have the cluster file join it.
    pub fn make_successor(&mut self) -> Result<String> {
        let old = self.id.context("there is no cluster to succeed")?;
        self.masters.iter_mut().for_each(Process::freeze);
        self.masters.iter_mut().for_each(Process::kill);
        self.masters.iter().try_for_each(Process::wipe)?;
        self.masters.iter_mut().try_for_each(Process::start)?;
        self.mounters.clear();
        self.init(Some(old))
    }
}

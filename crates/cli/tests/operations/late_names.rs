//! A lender that starts before the masters' names resolve, in a network and with a hosts file of its own.

use std::process::{Command, Stdio};

use crate::common::PROGRAM;

const SCRIPT: &str = r#"
trap 'kill $(jobs -p)' EXIT
ip link set lo up
ip address add 192.0.2.1/32 dev lo
touch hosts
mount --bind hosts /etc/hosts
$1 credentials create --tenant acme >&2
export KVKEEP_CREDENTIALS=credentials
$1 master --dir master --listen 192.0.2.1:7100 --advertise master.invalid:7100 >&2 &
$1 node --witness --disk witness --listen 192.0.2.1:7109 --masters 192.0.2.1:7100 >&2 &
$1 init --masters 192.0.2.1:7100 --cluster-file cluster --timeout 1m >&2
sed -i s/192.0.2.1/master.invalid/ cluster
$1 chaos load --masters "$PWD/cluster" --tenants acme --threads 0 --out history --disk lent --disk-size 1MiB >&2 &
until [ -s lent ]; do sleep 0.05; done
sleep 0.5
echo 192.0.2.1 master.invalid >>hosts
for _ in $(seq 600); do
    $1 status --json --masters master.invalid:7100 >status && grep -q '"namespaces":\[{' status && break
    sleep 0.1
done
cat status
"#;

#[test]
#[ignore = "needs root"]
fn as_root_a_lender_waits_for_the_masters_names_and_never_advertises_loopback() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = Command::new("unshare");
    command.args(["--mount", "--net", "bash", "-euc", SCRIPT, "bash", PROGRAM]).current_dir(&dir);
    let output = command.stderr(Stdio::inherit()).output().unwrap();
    let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(status["namespaces"][0]["address"].as_str().is_some_and(|it| it.starts_with("192.0.2.1:")), "{status}");
}

//! How much memory this process may use.

use std::{fs, path::Path};

/// The least of the machine's memory and the limits of this process's control groups. `None` if the kernel does not say.
pub fn memory_limit_bytes() -> Option<u64> {
    limit_in(|path| fs::read_to_string(path).ok())
}

fn limit_in(read: impl Fn(&Path) -> Option<String>) -> Option<u64> {
    let [info, groups] = ["/proc/meminfo", "/proc/self/cgroup"].map(|path| read(path.as_ref()).unwrap_or_default());
    let total_kib = |line: &str| line.strip_prefix("MemTotal:")?.split_whitespace().next()?.parse::<u64>().ok();
    let of_group = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, file) = match controllers {
            "" => ("/sys/fs/cgroup", "memory.max"),
            "memory" => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes"),
            _ => return None,
        };
        let limit = |group| read(&Path::new(root).join(group).join(file))?.trim().parse().ok();
        Path::new(group).ancestors().filter_map(limit).min()
    };
    groups.lines().filter_map(of_group).chain(info.lines().find_map(total_kib).map(|kib| kib << 10)).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_of_the_machine_and_every_group_above_the_process_counts() {
        let limit = |groups: &str| {
            let files = [
                ("/proc/meminfo", "MemTotal:       64 kB\nMemFree:        1 kB\n"),
                ("/proc/self/cgroup", groups),
                ("/sys/fs/cgroup/pod/memory.max", "3000\n"),
                ("/sys/fs/cgroup/pod/master/memory.max", "max\n"),
                ("/sys/fs/cgroup/memory/memory.limit_in_bytes", "2000\n"),
            ];
            limit_in(|path| Some(files.iter().find(|file| Path::new(file.0) == path)?.1.into()))
        };
        let groups = ["0::/\n", "0::/pod/master\n", "3:cpu:/pod\n2:memory:/docker/1\n"];
        assert_eq!(groups.map(limit), [Some(64 << 10), Some(3000), Some(2000)]);
        assert_eq!(limit_in(|_| None), None);
    }
}

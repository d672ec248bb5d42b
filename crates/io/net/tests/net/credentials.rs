//! Each end trusts only the role that a certificate names, through every step of a rotation.

use std::{
    fs::{self, Permissions},
    io::ErrorKind,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
};

use kvkeep_net::RotationStep;

use super::*;

/// The files that a holder would have been sent at this moment.
pub fn copy_of(dir: &TempDir) -> TempDir {
    let copy = TempDir::new().unwrap();
    for name in ["node.pem", "tenant-acme.pem"] {
        fs::copy(dir.path().join(name), copy.path().join(name)).unwrap();
    }
    copy
}

fn problem(path: &Path, role: Role) -> String {
    Endpoint::new(&Security::new(Some(path)), role).unwrap_err().to_string()
}

#[test]
fn a_file_begins_with_its_certificate_and_one_that_begins_with_its_key_still_works() {
    let dir = authority();
    let path = dir.path().join("node.pem");
    let text = fs::read_to_string(&path).unwrap();
    let mut parts: Vec<_> = text.split("-----BEGIN ").collect();
    assert!(parts[1].starts_with("CERTIFICATE") && parts[2].starts_with("PRIVATE KEY"));
    let before = kvkeep_net::fingerprint(&path).unwrap();
    parts.swap(1, 2);
    fs::write(&path, parts.join("-----BEGIN ")).unwrap();
    pair(&secured(&dir, tenant("acme")), &secured(&dir, Role::Node));
    assert_eq!(kvkeep_net::fingerprint(&path).unwrap(), before);
}

#[test]
fn only_a_node_or_the_tenants_own_lender_serves_its_bodies() {
    let dir = authority();
    let as_role = |role| secured(&dir, role);
    pair(&as_role(tenant("acme")), &as_role(Role::Node));
    pair(&as_role(tenant("acme")), &as_role(tenant("acme")));
    pair(&as_role(Role::Node), &as_role(tenant("acme")));
    for (dialler, listener) in [
        (tenant("acme"), tenant("rival")),
        (Role::Node, tenant("rival")),
        (tenant("rival"), tenant("acme")),
        (tenant("acme"), Role::Operator),
        (Role::Operator, Role::Node),
    ] {
        assert!(matches!(rejection(meet(&as_role(dialler), &as_role(listener)).0), Rejection::WrongPeer(_)));
    }
}

#[test]
fn a_missing_or_foreign_credential_is_the_callers_mistake() {
    let (ours, theirs) = (authority(), authority());
    let node = secured(&ours, Role::Node);
    for (dialler, listener) in [
        (&plain(tenant("acme")), &node),
        (&secured(&theirs, tenant("acme")), &node),
        (&secured(&ours, tenant("acme")), &plain(Role::Node)),
    ] {
        let (dialled, accepted) = meet(dialler, listener);
        assert!(matches!(rejection(dialled), Rejection::Credential(_)));
        assert!(accepted.is_err());
    }
}

#[test]
fn each_step_of_a_rotation_accepts_the_step_before() {
    let dir = authority();
    let authority = Authority::open(dir.path(), YEAR).unwrap();
    let running_node = secured(&dir, Role::Node);
    let mut stages = vec![copy_of(&dir)];
    for step in [RotationStep::Trust, RotationStep::Switch, RotationStep::Retire] {
        assert_eq!(authority.rotate(step).unwrap().len(), 6);
        let before = stages.last().unwrap();
        pair(&secured(before, tenant("acme")), &running_node);
        pair(&secured(&dir, tenant("acme")), &secured(before, Role::Node));
        stages.push(copy_of(&dir));
    }
    // This one trusts the new authority, so it is the node that turns it away.
    let refusal = rejection(meet(&secured(&stages[1], tenant("acme")), &running_node).0);
    assert!(refusal.to_string().contains("refused this certificate"), "{refusal}");
    assert!(authority.rotate(RotationStep::Retire).unwrap_err().to_string().contains("begins with `trust`"));
}

#[test]
fn retiring_an_authority_ends_the_connections_that_it_vouched_for() {
    let dir = authority();
    let [(mut plain, mut plain_node), (mut sly, mut sly_node)] =
        [(); 2].map(|()| pair(&secured(&copy_of(&dir), tenant("acme")), &secured(&dir, Role::Node)));
    // No record of the second peer's ends where a message does: each frame of `()` is the last five bytes of a number.
    let half_a_message = [9, 0, 0, 0, 0xcf, 1, 1, 1];
    block_on(async { sly.sender.send_with(&0u64, &half_a_message).await.and(sly.sender.flush().await) }).unwrap();
    block_on(sly_node.receiver.next::<u64>()).unwrap();
    for step in [RotationStep::Trust, RotationStep::Switch, RotationStep::Retire] {
        Authority::open(dir.path(), YEAR).unwrap().rotate(step).unwrap();
    }
    let ending = |node: &mut Lane, send: &mut dyn FnMut() -> io::Result<()>| {
        (0..PATIENCE.as_millis() / 50).find_map(|_| {
            thread::sleep(Duration::from_millis(50));
            send().unwrap();
            block_on(node.receiver.next::<u64>()).err().map(|error| error.kind())
        })
    };
    let endings = [
        ending(&mut sly_node, &mut || {
            block_on(async { sly.sender.send_with(&(), &half_a_message).await.and(sly.sender.flush().await) })
        }),
        ending(&mut plain_node, &mut || {
            block_on(async { plain.sender.send(&0u64).await.and(plain.sender.flush().await) })
        }),
    ];
    assert_eq!(endings, [Some(ErrorKind::ConnectionAborted); 2]);
}

#[test]
fn a_half_copied_file_leaves_the_last_good_one_in_use() {
    let dir = authority();
    let (node, file) = (secured(&dir, Role::Node), dir.path().join("node.pem"));
    fs::write(&file, &fs::read(&file).unwrap()[..500]).unwrap();
    pair(&secured(&dir, tenant("acme")), &node);
}

#[test]
fn files_are_private_and_only_the_authority_has_its_key() {
    let parent = TempDir::new().unwrap();
    let dir = parent.path().join("new");
    let written = Authority::create(&dir, YEAR, &[Holder::Tenant("../a/b".into())]).unwrap();
    assert_eq!(fs::metadata(&dir).unwrap().mode() & 0o777, 0o700);
    let secret = fs::read_to_string(dir.join("authority.pem")).unwrap();
    for path in written {
        assert_eq!((path.parent(), fs::metadata(&path).unwrap().mode() & 0o777), (Some(&*dir), 0o600));
        assert!(!fs::read_to_string(path).unwrap().contains(secret.lines().nth(3).unwrap()));
    }
    Endpoint::new(&Security::new(Some(&dir)), tenant("../a/b")).unwrap();
    assert!(Authority::create(&dir, YEAR, &[]).unwrap_err().to_string().contains("already there"));
    assert_eq!(fs::read_to_string(dir.join("authority.pem")).unwrap(), secret);
}

#[test]
fn a_bad_file_is_refused_with_the_reason() {
    let dir = authority();
    let file = dir.path().join("tenant-acme.pem");
    let text = fs::read_to_string(&file).unwrap();
    assert!(problem(&file, Role::Operator).contains("not a credential for an operator"));
    assert!(problem(&file, tenant("rival")).contains("not a credential for tenant \"rival\""));
    assert!(problem(dir.path(), tenant("nobody")).contains("tenant-nobody.pem"));
    fs::write(&file, text.replace("version 1", "version 2")).unwrap();
    assert!(problem(&file, tenant("acme")).contains("format version \"2\""));
    fs::write(&file, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    pair(&secured(&dir, tenant("acme")), &secured(&dir, Role::Node));
    fs::set_permissions(&file, Permissions::from_mode(0o644)).unwrap();
    assert!(problem(&file, tenant("acme")).contains("chmod 600"));
}

#[test]
fn an_expired_certificate_is_refused() {
    let dir = authority();
    Authority::open(dir.path(), Duration::from_millis(1)).unwrap().renew().unwrap();
    thread::sleep(Duration::from_millis(1100));
    assert!(problem(dir.path(), Role::Node).contains("expired"));
}

#[test]
fn an_expiry_ends_a_connection_that_is_open() {
    let dir = authority();
    let node = secured(&dir, Role::Node);
    let (mut lasting, mut lasting_node) = pair(&secured(&copy_of(&dir), tenant("acme")), &node);
    Authority::open(dir.path(), Duration::from_secs(8)).unwrap().issue(&Holder::Tenant("acme".into())).unwrap();
    let (mut brief, mut brief_node) = pair(&secured(&dir, tenant("acme")), &node);
    let exchange = |from: &mut Lane, to: &mut Lane| {
        block_on(async { from.sender.send(&0u64).await.and(from.sender.flush().await) }).unwrap();
        block_on(to.receiver.next::<u64>()).err().map(|error| error.kind())
    };
    let ending = (0..PATIENCE.as_millis() / 50).find_map(|_| {
        thread::sleep(Duration::from_millis(50));
        assert_eq!(exchange(&mut lasting, &mut lasting_node), None);
        exchange(&mut brief, &mut brief_node)
    });
    assert_eq!(ending, Some(ErrorKind::ConnectionAborted));
    assert!(problem(dir.path(), tenant("acme")).contains("expired"));
}

#[test]
fn a_copy_that_is_cut_anywhere_is_neither_loaded_nor_called_the_latest() {
    let dir = authority();
    Authority::open(dir.path(), YEAR).unwrap().rotate(RotationStep::Trust).unwrap();
    let file = dir.path().join("node.pem");
    let text = fs::read_to_string(&file).unwrap();
    for length in 0..text.trim_end().len() {
        fs::write(&file, &text[..length]).unwrap();
        assert!(Endpoint::new(&Security::new(Some(&file)), Role::Node).is_err(), "{length}");
        assert!(kvkeep_net::fingerprint(&file).is_err(), "{length}");
    }
    // As 0.3.0 wrote it.
    let older = text.replace("authorities 2\n", "");
    assert_ne!(older, text);
    fs::write(&file, &older).unwrap();
    pair(&secured(&dir, tenant("acme")), &secured(&dir, Role::Node));
    let whole = kvkeep_net::fingerprint(&file).unwrap();
    fs::write(&file, &older[..older.rfind("-----BEGIN").unwrap()]).unwrap();
    assert_ne!(kvkeep_net::fingerprint(&file).unwrap(), whole);
}

#[test]
fn a_step_that_was_cut_short_is_finished_before_the_next() {
    use RotationStep::{Retire, Switch, Trust};
    let dir = authority();
    let authority = Authority::open(dir.path(), YEAR).unwrap();
    // No file can replace it, and it comes before the other tenants.
    let obstacle = dir.path().join("tenant-a.pem");
    for (step, next) in [(Trust, Switch), (Switch, Retire), (Retire, Trust)] {
        let before = copy_of(&dir);
        fs::create_dir(&obstacle).unwrap();
        authority.rotate(step).unwrap_err();
        fs::remove_dir(&obstacle).unwrap();
        assert!(authority.rotate(next).unwrap_err().to_string().contains("cut short"));
        assert_eq!(authority.rotate(step).unwrap().len(), 6);
        pair(&secured(&dir, tenant("acme")), &secured(&before, Role::Node));
        pair(&secured(&before, tenant("acme")), &secured(&dir, Role::Node));
        authority.rotate(step).unwrap_err();
    }
}

#[test]
fn a_rotation_writes_a_roles_file_that_was_moved_out() {
    let dir = authority();
    for step in [RotationStep::Trust, RotationStep::Switch, RotationStep::Retire] {
        fs::remove_file(dir.path().join("node.pem")).unwrap();
        Authority::open(dir.path(), YEAR).unwrap().rotate(step).unwrap();
        pair(&secured(&dir, tenant("acme")), &secured(&dir, Role::Node));
    }
}

//! What a user reads when a job file is wrong.

use std::path::Path;

use insta::assert_snapshot;
use stratum_job::Job;

const START: &str = "dataset = \"data\"\nrun = \"runs/first\"\n[model]\n";

fn complaint(rest: &str) -> String {
    Job::parse(&format!("{START}{rest}"), "job.toml").unwrap_err().0
}

fn load(folder: &Path, run: &str) -> anyhow::Result<Job> {
    let path = folder.join("job.toml");
    std::fs::write(&path, START.replace("runs/first", run))?;
    Job::load(&path)
}

#[test]
fn paths_are_relative_to_the_file_or_to_home() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let job = load(folder.path(), "runs/first")?;
    assert_eq!(Path::new(&job.dataset), folder.path().join("data"));
    assert_eq!(job.run, folder.path().join("runs/first"));
    assert_eq!(
        Some(load(folder.path(), "~/first")?.run),
        std::env::home_dir().map(|home| home.join("first"))
    );
    assert!(load(folder.path(), "job.toml").unwrap_err().is::<stratum_base::BadInput>());
    Ok(())
}

#[test]
fn a_job_that_is_written_out_reads_the_same() -> anyhow::Result<()> {
    let rest = "[optimizer]\nweight_decay = { head = 0.1 }\n[training]\nkeep_epochs = 'all'\n\
                [cluster]\nlauncher = 'slurm'\nmemory = '1.5GiB'\nlink_rate = '1Gbit/s'\nports = '9000-9099'";
    let job = Job::parse(&format!("{START}{rest}"), "job.toml")?;
    assert_eq!(Job::parse(&job.to_toml()?, "again.toml")?, job);
    Ok(())
}

#[test]
fn so_are_those_of_the_sites_etcd() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let path = folder.path().join("job.toml");
    let table = "[cluster.etcd]\nendpoints = ['https://a']\nca = '/etc/ca'\ncert = 'cert'\nkey = 'key'";
    std::fs::write(&path, format!("{START}{table}"))?;
    let etcd = Job::load(&path)?.cluster.etcd.expect("the job has the table");
    let expected = ["/etc/ca".into(), folder.path().join("cert"), folder.path().join("key")];
    assert_eq!([etcd.ca, etcd.cert, etcd.key], expected.map(Some));
    Ok(())
}

#[test]
fn a_misspelt_key_gets_its_spelling() {
    assert_snapshot!(complaint("hiden_channels = 64"), @r#"
    job.toml, line 4: unknown key `hiden_channels`; did you mean `hidden_channels`?
        hiden_channels = 64
    "#);
    assert_snapshot!(complaint("[trainig]"), @r#"
    job.toml, line 4: unknown key `trainig`; did you mean `training`?
        [trainig]
    "#);
}

#[test]
fn a_misplaced_key_gets_its_table() {
    assert_snapshot!(complaint("epochs = 5"), @r#"
    job.toml, line 4: unknown key `epochs`; it belongs under [training]
        epochs = 5
    "#);
}

#[test]
fn a_missing_key_is_named() {
    assert_snapshot!(Job::parse("run = \"r\"\n[model]", "job.toml").unwrap_err(), @"job.toml: `dataset` is missing; add it");
}

#[test]
fn a_wrong_value_gets_the_right_ones() {
    assert_snapshot!(complaint("[optimizer]\nkind = \"lion\""), @r#"
    job.toml, line 5: "lion" is not known; choose from sgd, adam, adamw, muon, radam, rmsprop, adagrad, soap
        kind = "lion"
    "#);
    assert_snapshot!(complaint("num_layers = -3"), @r#"
    job.toml, line 4: invalid value: integer `-3`, expected a whole number, 0 or more
        num_layers = -3
    "#);
    assert_snapshot!(complaint("dropout = 1.0"), @r#"
    job.toml, line 4: `model.dropout` must be at least 0 and below 1
        dropout = 1.0
    "#);
    assert_snapshot!(complaint("[training]\nkeep_epochs = \"most\""), @r#"
    job.toml, line 5: expected a number of epochs, or "all"
        keep_epochs = "most"
    "#);
}

#[test]
fn an_impossible_grid_gets_the_numbers() {
    assert_snapshot!(complaint("[cluster]\nnodes = 4\n[plan]\npartitions = 3\nstages = 2"), @r#"
    job.toml, line 5: `cluster.nodes` is 4, but a grid of 3 partitions by 2 stages needs 6; raise it, or lower `partitions` or `stages` under [plan]
        nodes = 4
    "#);
    assert_snapshot!(complaint("num_layers = 2\n[plan]\nstages = 9"), @r#"
    job.toml, line 6: `plan.stages` can be at most 4, one for each graph layer, the encoder and the head; lower it
        stages = 9
    "#);
}

#[test]
fn what_would_be_ignored_or_could_never_run_is_refused_by_name() {
    for (text, words) in [
        ("num_layers = 1_000_000_000", "`model.num_layers` must be from 1 to 10000"),
        ("[optimizer]\ndampening = 0.5", "`optimizer.dampening` is only for kind = \"sgd\""),
        ("[optimizer]\nkind = \"sgd\"\nbetas = [0.5, 0.9]", "`optimizer.betas` is only for Adam"),
        ("[optimizer]\nschedule = \"cosine\"", "expected a table like { kind = \"cosine\""),
        ("[training]\nepochs = 9223372036854775807", "`training.epochs` must be from 0"),
        ("[training]\nbatches_per_epoch = 90_000_000_000", "`training.batches_per_epoch` must be from 1"),
        ("[cluster]\nmachines = 4_000_000_000", "`cluster.machines` must be from 1"),
        ("[cluster]\ninterface = \"10.20.0.1\"", "no subnet like"),
        ("[cluster]\nports = \"9000-9001\"", "`cluster.ports` is too narrow"),
        ("[cluster.etcd]\nendpoints = []", "`cluster.etcd.endpoints` must have at least one"),
        ("[cluster.etcd]\nendpoints = [\"https://a\"]\ncert = \"c.pem\"", "needs both `cert` and `key`"),
    ] {
        assert!(complaint(text).contains(words), "{}", complaint(text));
    }
}

#[test]
fn a_custom_models_stages_are_not_held_to_num_layers() {
    let text = format!("{START}kind = \"custom\"\ngraph = \"deep.json\"\n[plan]\nstages = 9");
    assert_eq!(Job::parse(&text, "job.toml").unwrap().plan.stages, Some(9));
}

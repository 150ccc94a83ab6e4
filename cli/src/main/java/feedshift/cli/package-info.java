/**
 * The {@code feedshift} command. {@link Main} mounts the commands, {@link Target} finds their
 * cluster, and a {@link Failure} ends one.
 *
 * <ul>
 *   <li>{@link NodeCommand} runs a node: it checks the {@link FolderLabel}, starts the {@link
 *       Roles}, and keeps a {@link ClusterWatch}. {@link JavaOptions} sizes its JVM.
 *   <li>{@link LocalCommand} drives a {@link LocalCluster}: {@link LocalPlan} chooses the nodes,
 *       {@link LocalProcesses} runs them, and {@link RelayCommand} carries the {@link LocalLink}.
 *   <li>{@link DeployCommand} has {@link DeployPlanner} and {@link RolePlanner} turn each {@link
 *       Machine} into a node, with {@link Secrets} and {@link Certificates}. {@link TokensCommand}
 *       and {@link TlsCommand} renew those.
 *   <li>{@link NodesCommand} reads an {@link Inventory}, makes {@link NodeChanges}, and runs a
 *       {@link RollingRestart}.
 *   <li>{@link MigrateCommand} steers a {@link Migration} by its {@link MigrationStatus}.
 *   <li>{@link ImportCommand} has an {@link Importer} send {@link EventBatches}, which an {@link
 *       EventReader} finds and a {@link BackupCheck} proves whole. {@link ExportCommand} does the
 *       reverse. Like the move's commands, they call through {@link Gateways}.
 * </ul>
 */
package feedshift.cli;

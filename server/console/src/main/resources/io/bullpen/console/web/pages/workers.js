import { fetchView } from "../api.js";
import { createChartBlock, drawBars } from "../charts.js";
import { createBlock, createCard, createStateBadge, createTable, updateChildren } from "../dom.js";

const READING_COUNT = 10;

export function openWorkers(_, signal) {
  const chart = createBalanceChart();
  const table = createBlock("scroll");

  async function refresh() {
    const [workers, tasks] = await Promise.all([fetchView("workers", signal), fetchView("tasks", signal)]);
    chart.drawTasks(tasks);
    const titlesByColumn = {
      accepted_records: "Records",
      computed_rows: "Computed rows",
      output_rows: "Results",
      state_bytes: "State, bytes",
    };
    const rows = workers.map(({ worker, address, state, role, threads, standby_tasks }) => {
      const ownTasks = tasks.filter((task) => task.worker === worker);
      const totals = Object.keys(titlesByColumn).map((column) => ownTasks.reduce((sum, task) => sum + task[column], 0));
      return [
        worker,
        address,
        createStateBadge(state),
        state === "failed" ? null : role,
        threads,
        ownTasks.length,
        standby_tasks,
        ...totals,
      ];
    });
    updateChildren(
      table,
      createTable(
        [
          "Worker",
          "Address",
          "State",
          "Role",
          "Threads",
          "Active tasks",
          "Standby tasks",
          ...Object.values(titlesByColumn),
        ],
        rows,
      ),
    );
  }

  return {
    elements: [chart.element, createCard("Workers, with totals since their active tasks started", table)],
    refresh,
  };
}

/** Shows the share of the last few seconds for which the mean thread of each task was busy. */
export function createBalanceChart() {
  const chart = createChartBlock();
  const formatTaskId = (task) => `${task.dataflow}/${task.generation}/${task.task}`;
  let readings = [];

  function computeBusyPercent(task) {
    const id = formatTaskId(task);
    const oldest = readings.find((reading) => reading.busyMillis.has(id));
    const elapsedMillis = Math.max(1, readings.at(-1).timeMillis - oldest.timeMillis);
    return Math.round((1000 * (task.busy_millis - oldest.busyMillis.get(id))) / (elapsedMillis * task.threads)) / 10;
  }

  return {
    element: createCard("Worker balance: busy time of each active task, percent", chart),
    drawTasks(tasks) {
      const busyMillis = new Map(tasks.map((task) => [formatTaskId(task), task.busy_millis]));
      readings = [...readings, { timeMillis: performance.now(), busyMillis }].slice(-READING_COUNT);
      const hasSeveralDataflows = tasks.some((task) => task.dataflow !== tasks[0].dataflow);
      drawBars(
        chart,
        tasks.map((task) => ({
          label: `${task.worker} #${hasSeveralDataflows ? `${task.dataflow}.` : ""}${task.task}`,
          value: computeBusyPercent(task),
          color: "secondary",
        })),
      );
    },
  };
}
